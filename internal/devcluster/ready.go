package devcluster

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"time"

	"leasekv/internal/admin"
)

// WaitUntilReady waits, until ctx ends, for the named nodes to serve reads and writes. No names means all nodes.
func (m *Manifest) WaitUntilReady(ctx context.Context, names ...string) error {
	if len(names) == 0 {
		return waitUntilReady(ctx, m.Nodes)
	}
	nodes := make([]Node, len(names))
	for index, name := range names {
		node, err := m.FindNode(name)
		if err != nil {
			return err
		}
		nodes[index] = *node
	}
	return waitUntilReady(ctx, nodes)
}

// waitUntilReady probes the nodes only after all report ready, because a node may forward to any other.
func waitUntilReady(ctx context.Context, nodes []Node) error {
	for _, check := range []func(context.Context, Node) error{checkStatus, probeClientPort} {
		if err := admin.CallEach(nodes, func(_ int, node Node) error {
			if err := admin.WaitUntil(ctx, func() error { return check(ctx, node) }); err != nil {
				return fmt.Errorf("node %s (log %s): %w", node.Name, node.LogPath, err)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func checkStatus(ctx context.Context, node Node) error {
	answer, err := admin.NewClient(node.AdminAddress).GetStatus(ctx)
	if err != nil {
		return err
	}
	return admin.CheckReady(answer.Node)
}

// probeClientPort deletes and reads an absent key: a complete write and read that leave no data.
func probeClientPort(ctx context.Context, node Node) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", node.ClientAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	if err := connection.SetDeadline(time.Now().Add(requestTimeout)); err != nil {
		return err
	}
	key := "leasekv:probe:" + rand.Text()
	reader := bufio.NewReader(connection)
	for _, step := range []struct{ command, expectedReply string }{{"DEL", ":0\r\n"}, {"GET", "$-1\r\n"}} {
		if _, err := fmt.Fprintf(connection, "*2\r\n$3\r\n%s\r\n$%d\r\n%s\r\n", step.command, len(key), key); err != nil {
			return err
		}
		reply, err := reader.ReadSlice('\n')
		if err != nil {
			return fmt.Errorf("read the reply to %s: %w", step.command, err)
		}
		if string(reply) != step.expectedReply {
			return fmt.Errorf("%s of an absent key returned %q, expected %q", step.command, reply, step.expectedReply)
		}
	}
	return nil
}
