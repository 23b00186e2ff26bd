package workload

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// takeover moves the load of a failed machine to a surviving one. The processes of a site form a ring, in which each
// sends heartbeats to the next, and sends the share of the previous one while that is silent.
type takeover struct {
	address, nextAddress string
	slots                map[topology.Slot]bool // Of the previous process. Nil without a ring.
	lastHeartbeatTime    atomic.Int64
	// missedHeartbeatCount counts this process's heartbeats since the last of the previous one. Unlike the time since then, it
	// does not grow during a stall of this process.
	missedHeartbeatCount atomic.Int64
}

func (g *generator) isPreviousSilent() bool {
	return time.Duration(g.takeover.missedHeartbeatCount.Load())*monitorInterval > unresponsiveTimeout
}

// wasPreviousAlive reports whether a heartbeat has arrived since r was scheduled.
func (t *takeover) wasPreviousAlive(r *request) bool {
	return r.scheduledTime <= time.Duration(t.lastHeartbeatTime.Load())
}

// resolveStandby drops the requests that the previous process was alive to send, and sends the others if it is silent.
// Requests keep their scheduledTime, so their latency includes the detection, like that of a client that fails over.
func (g *generator) resolveStandby(standby []request) []request {
	for len(standby) > 0 && g.takeover.wasPreviousAlive(&standby[0]) {
		standby = standby[1:]
	}
	if len(standby) == 0 || !g.isPreviousSilent() {
		return standby
	}
	for _, r := range standby {
		g.sendRequest(r, nil)
	}
	return nil
}

// exchangeHeartbeats runs until heartbeats cover the end of the measurement.
func (g *generator) exchangeHeartbeats(ctx context.Context) error {
	if g.takeover.slots == nil {
		return nil
	}
	nextAddress, err := net.ResolveUDPAddr("udp", g.takeover.nextAddress)
	if err != nil {
		return err
	}
	socket, err := new(net.ListenConfig).ListenPacket(ctx, "udp", g.takeover.address)
	if err != nil {
		return fmt.Errorf("listen for heartbeats: %w", err)
	}
	defer socket.Close()
	g.goroutines.Go(func() {
		for buffer := make([]byte, 1); ; g.takeover.lastHeartbeatTime.Store(int64(g.getTime())) {
			if _, _, err := socket.ReadFrom(buffer); err != nil {
				return
			}
			g.takeover.missedHeartbeatCount.Store(0)
		}
	})
	for g.getTime() < g.startTime+g.options.Duration+unresponsiveTimeout && retry.Sleep(ctx, monitorInterval) == nil {
		g.takeover.missedHeartbeatCount.Add(1)
		_, _ = socket.WriteTo([]byte{probeVersion}, nextAddress) // The next process may have failed.
	}
	return nil
}
