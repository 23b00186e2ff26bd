package routing

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

const (
	// probeInterval keeps each sample of a node's clock younger than the second that the lease margin allows for.
	probeInterval = 500 * time.Millisecond
	// suspectProbeInterval applies to a node that is late or down, and until the first confirmation of the routes.
	suspectProbeInterval = 50 * time.Millisecond
	defaultProbeTimeout  = 250 * time.Millisecond
)

var errCannotServe = errors.New("the node is stopping, loading or cut off from the voters")

// nodeProbe is the connection on which a node is asked for its health, routes and clock.
type nodeProbe struct {
	// isConfirming is set if the last finished probe has confirmed the keyspaces for every site.
	isConfirming atomic.Bool
	// isBusy gives one goroutine the following fields.
	isBusy      atomic.Bool
	startedAt   instant
	identity    Identity
	isRejected  bool
	connection  *connection
	stopClosing func() bool
}

func (p *nodeProbe) closeConnection() {
	if p.connection != nil {
		p.stopClosing()
		p.connection.closeSocket()
		p.connection = nil
	}
}

// monitorNodes probes the nodes of the sites in use.
func (r *Router) monitorNodes() {
	ticker := time.NewTicker(suspectProbeInterval)
	defer ticker.Stop()
	listedAt := make(map[*Node]instant)
	for {
		now := readClock()
		for _, s := range r.listSitesInUse() {
			for _, n := range s.table.Load().nodes {
				listedAt[n] = now
				r.startProbeIfDue(n, now)
			}
		}
		for n, lastListedAt := range listedAt {
			if now-lastListedAt > surveyInterval && !n.probe.isBusy.Load() {
				n.probe.closeConnection()
				delete(listedAt, n)
			}
		}
		select {
		case <-r.ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (r *Router) startProbeIfDue(n *Node, now instant) {
	if n.probe.isBusy.Load() {
		return
	}
	if isSuspect := (n.IsDown() || r.firstConfirmedAt.Load() == 0) && !n.probe.isRejected || n.lateSince.Load() != 0; isSuspect || n.probe.startedAt == 0 || now-n.probe.startedAt >= probeInterval {
		n.probe.isBusy.Store(true)
		n.probe.startedAt = now
		r.goroutines.Go(func() {
			defer n.probe.isBusy.Store(false)
			r.probeNode(n)
		})
	}
}

// probeNode keeps waiting after probeTimeout, so that a paused node is used again as soon as it resumes.
func (r *Router) probeNode(n *Node) {
	timeout := time.AfterFunc(r.options.ProbeTimeout+2*n.site.getRoundTrip(), func() { n.SetFailure(ErrNodeDown) })
	routes, roundTrip, err := n.probe.queryRoutes(r, n)
	timeout.Stop()
	if err == nil {
		r.recordAnswer(routes, roundTrip)
	} else {
		n.probe.closeConnection()
	}
	n.probe.isConfirming.Store(err == nil && routes.HasConfirmedConfiguration() && routes.CanServeAnyKeyspace())
	if err == nil || IsRejection(err) { // A node that rejects the probe's user may serve others.
		n.recordReply(readClock())
	}
	switch n.probe.isRejected = IsRejection(err); {
	case r.ctx.Err() != nil:
	case n.probe.isRejected: // The node keeps its last known health.
		r.identities.recordRejection(n, n.probe.identity)
	case err == nil:
		n.setDownMask(computeDownMask(routes), errCannotServe)
	default:
		n.SetFailure(err)
	}
}

func (p *nodeProbe) queryRoutes(r *Router, n *Node) (routes slotmap.Routes, roundTrip time.Duration, err error) {
	if p.connection == nil {
		p.identity = r.getProbeIdentity(n)
		if p.connection, err = r.dialNode(r.ctx, poolKey{p.identity, n}, nil); err != nil {
			return routes, 0, err
		}
		p.stopClosing = context.AfterFunc(r.ctx, p.connection.closeSocket)
	}
	return r.queryRoutes(p.connection, n)
}

// queryRoutes leaves a deadline on the connection.
func (r *Router) queryRoutes(c *connection, n *Node) (routes slotmap.Routes, roundTrip time.Duration, err error) {
	sentAt := time.Now()
	_ = c.SetDeadline(sentAt.Add(protocol.AnswerTimeout + r.options.SilenceMargin)) // If it fails, so does the write.
	var commands []byte
	if c.hasClock {
		commands = protocol.AppendCommand(commands, "CLIENT", "CLOCK")
	}
	var reply protocol.Reply
	if _, err = c.Write(protocol.AppendCommand(commands, "CLUSTER", "ROUTES")); err == nil && c.hasClock {
		if err = c.readResult(&reply); err == nil {
			n.clock.RecordReply(&reply, readClock())
		}
	}
	if err == nil {
		err = c.readResult(&reply)
	}
	if roundTrip = time.Since(sentAt); err == nil {
		err = json.Unmarshal(reply.Data, &routes)
	}
	if err != nil {
		return routes, 0, fmt.Errorf("CLUSTER ROUTES: %w", err)
	}
	if n.site != nil && routes.Site != n.site.name {
		return routes, 0, fmt.Errorf("the node is in site %q, expected %q", routes.Site, n.site.name)
	}
	return routes, roundTrip, nil
}
