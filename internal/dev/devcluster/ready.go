package devcluster

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/security"
)

// WaitUntilReady waits, until ctx ends, for the named nodes to serve reads and writes. No names means all nodes.
func (m *Manifest) WaitUntilReady(ctx context.Context, names ...string) error {
	if len(names) == 0 {
		return m.waitForNodes(ctx, m.Nodes)
	}
	nodes := make([]Node, len(names))
	for index, name := range names {
		node, err := m.FindNode(name)
		if err != nil {
			return err
		}
		nodes[index] = *node
	}
	return m.waitForNodes(ctx, nodes)
}

// waitForNodes probes the nodes only after all report ready, because a node may forward to any other.
func (m *Manifest) waitForNodes(ctx context.Context, nodes []Node) error {
	for _, check := range []func(context.Context, Node) error{m.checkStatus, m.probeClientPort} {
		if err := admin.CallEach(nodes, func(_ int, node Node) error {
			if err := retry.WaitUntil(ctx, func() error { return check(ctx, node) }); err != nil {
				return fmt.Errorf("node %s (log %s): %w", node.Name, node.LogPath, err)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (m *Manifest) checkStatus(ctx context.Context, node Node) error {
	answer, err := m.GetNodeStatus(ctx, &node)
	if err != nil {
		return err
	}
	return answer.CheckReady()
}

// probeClientPort deletes and reads an absent key: a complete write and read that leave no data.
func (m *Manifest) probeClientPort(ctx context.Context, node Node) error {
	access, err := m.LoadClientAccess(security.ApplicationUserName)
	if err != nil {
		return err
	}
	type exchange struct{ request, expectedReply string }
	key := "leasekv:probe:" + rand.Text()
	steps := []exchange{{"DEL " + key, ":0\r\n"}, {"GET " + key, "$-1\r\n"}}
	dial := new(net.Dialer).DialContext
	if access.TLSConfig != nil {
		dial = (&tls.Dialer{Config: access.TLSConfig, NetDialer: &net.Dialer{Timeout: requestTimeout}}).DialContext
		steps = slices.Insert(steps, 0, exchange{"AUTH " + access.UserName + " " + access.Password, "+OK\r\n"})
	}
	connection, err := dial(ctx, "tcp", node.ClientAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	if err := connection.SetDeadline(time.Now().Add(requestTimeout)); err != nil {
		return err
	}
	reader := bufio.NewReader(connection)
	for _, step := range steps {
		arguments := strings.Fields(step.request)
		request := fmt.Appendf(nil, "*%d\r\n", len(arguments))
		for _, argument := range arguments {
			request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(argument), argument)
		}
		if _, err := connection.Write(request); err != nil {
			return err
		}
		reply, err := reader.ReadSlice('\n')
		if err != nil {
			return fmt.Errorf("read the reply to %s: %w", arguments[0], err)
		}
		if string(reply) != step.expectedReply {
			return fmt.Errorf("%s returned %q, expected %q", arguments[0], reply, step.expectedReply)
		}
	}
	return nil
}
