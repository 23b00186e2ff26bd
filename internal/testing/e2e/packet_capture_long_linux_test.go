//go:build long

package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

const protocolOffset, tcpFlagsOffset, synFlag, ackFlag = 9, 13, 0x02, 0x10

// packetEndpoint is one end of a TCP connection on the loopback interface. Connections of different processes can share a
// local port, and a later connection can have both ports of a closed one.
type packetEndpoint struct {
	// remotePort is zero for a listener.
	port, remotePort uint16
}

type capturedSocket struct {
	endpoint packetEndpoint
	// site is "" for a socket of a client.
	site string
	// packetCount and firstSegment cover the packets with the marker.
	packetCount  int
	firstSegment []byte
}

// markerCapture counts the packets with marker that each site's process sends or receives.
type markerCapture struct {
	cluster *devcluster.Cluster
	marker  []byte
	// latestSockets has the most recent socket of each endpoint.
	latestSockets map[packetEndpoint]*capturedSocket
	markedSockets []*capturedSocket
	datagramCount int
}

// startCapture returns a function that ends the capture and returns the counts.
func startCapture(t *testing.T, cluster *devcluster.Cluster, marker string) func() map[string]int {
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, int(binary.NativeEndian.Uint16([]byte{unix.ETH_P_IP >> 8, 0})))
	require.NoError(t, err)
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 256<<20))
	capture := &markerCapture{cluster: cluster, marker: []byte(marker), latestSockets: map[packetEndpoint]*capturedSocket{}}
	ctx, cancel := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	var readErr error
	reader.Go(func() { readErr = capture.readPackets(ctx, descriptor) })
	t.Cleanup(func() { reader.Wait(); require.NoError(t, unix.Close(descriptor)) })
	return func() map[string]int {
		cancel()
		reader.Wait()
		statistics, err := unix.GetsockoptTpacketStats(descriptor, unix.SOL_PACKET, unix.PACKET_STATISTICS)
		require.NoError(t, errors.Join(readErr, err))
		require.Zero(t, statistics.Drops, "the capture has lost packets")
		require.Zero(t, capture.datagramCount, "the capture cannot search UDP packets")
		packetCounts := capture.countPacketsBySite(t)
		t.Logf("of %d packets, these have the keyspace's data, by site: %v", statistics.Packets, packetCounts)
		return packetCounts
	}
}

// readPackets inspects every packet that precedes the end of ctx. It empties the queue before and after each lookup of the
// owners, so a result belongs to an endpoint's latest socket unless a SYN between those two times has reused the endpoint.
func (c *markerCapture) readPackets(ctx context.Context, descriptor int) error {
	buffer := make([]byte, 1<<17)
	for resolvedCount, isLastRound := 0, false; !isLastRound; time.Sleep(time.Millisecond) {
		var sitesByEndpoint map[packetEndpoint]string
		if isLastRound = ctx.Err() != nil; resolvedCount < len(c.markedSockets) {
			resolvedCount, sitesByEndpoint = len(c.markedSockets), findSocketOwners(c.cluster)
		}
		size, err := unix.Read(descriptor, buffer)
		for ; err == nil; size, err = unix.Read(descriptor, buffer) {
			c.inspectPacket(buffer[:size], sitesByEndpoint)
		}
		if !errors.Is(err, unix.EAGAIN) {
			return err
		}
		for endpoint, site := range sitesByEndpoint {
			c.getSocket(endpoint).site = site
		}
	}
	return nil
}

func (c *markerCapture) getSocket(endpoint packetEndpoint) *capturedSocket {
	if c.latestSockets[endpoint] == nil {
		c.latestSockets[endpoint] = &capturedSocket{endpoint: endpoint}
	}
	return c.latestSockets[endpoint]
}

// inspectPacket removes an endpoint that packet reuses from sitesByEndpoint.
func (c *markerCapture) inspectPacket(packet []byte, sitesByEndpoint map[packetEndpoint]string) {
	if packet[protocolOffset] == unix.IPPROTO_UDP {
		c.datagramCount++
	}
	if packet[protocolOffset] != unix.IPPROTO_TCP {
		return
	}
	segment := packet[packet[0]&0xf*4:]
	source := packetEndpoint{binary.BigEndian.Uint16(segment), binary.BigEndian.Uint16(segment[2:])}
	if segment[tcpFlagsOffset]&(synFlag|ackFlag) == synFlag {
		delete(c.latestSockets, source)
		delete(sitesByEndpoint, source)
	}
	if !bytes.Contains(segment, c.marker) {
		return
	}
	for _, socket := range []*capturedSocket{c.getSocket(source), c.getSocket(packetEndpoint{source.remotePort, source.port})} {
		if socket.packetCount++; socket.packetCount == 1 {
			socket.firstSegment, c.markedSockets = bytes.Clone(segment), append(c.markedSockets, socket)
		}
	}
}

func (c *markerCapture) countPacketsBySite(t *testing.T) map[string]int {
	packetCounts := map[string]int{}
	for _, socket := range c.markedSockets {
		site := cmp.Or(socket.site, c.getSocket(packetEndpoint{port: socket.endpoint.port}).site)
		if site != "" && !slices.Contains(indiaSites, site) && packetCounts[site] == 0 {
			t.Logf("site %s has socket %+v with this segment: %.600q", site, socket.endpoint, socket.firstSegment)
		}
		packetCounts[site] += socket.packetCount
	}
	return packetCounts
}

// findSocketOwners returns the site of each TCP socket of the nodes. It skips a process that has just ended.
func findSocketOwners(cluster *devcluster.Cluster) map[packetEndpoint]string {
	system, _ := procfs.NewDefaultFS()
	manifest, err := devcluster.LoadManifest(cluster.Directory)
	if err != nil {
		return nil
	}
	sitesByTarget := map[string]string{}
	for _, node := range manifest.Nodes {
		if process, err := system.Proc(node.PID); err == nil {
			targets, _ := process.FileDescriptorTargets()
			for _, target := range targets {
				sitesByTarget[target] = node.Site
			}
		}
	}
	sitesByEndpoint := map[packetEndpoint]string{}
	sockets, _ := system.NetTCP() //nolint:staticcheck // Its replacement needs another module.
	for _, socket := range sockets {
		// The kernel lists a connecting socket before it sends the SYN.
		if site, isFound := sitesByTarget[fmt.Sprintf("socket:[%d]", socket.Inode)]; isFound && socket.St != unix.BPF_TCP_SYN_SENT {
			sitesByEndpoint[packetEndpoint{uint16(socket.LocalPort), uint16(socket.RemPort)}] = site
		}
	}
	return sitesByEndpoint
}
