package workload

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/dev/history"
)

const (
	probeSpacing     = 100 * time.Millisecond // Between the probes of the whole cluster.
	probeGracePeriod = 2 * time.Second
	probeVersion     = 2
)

// probeMessage tells the reader which value was just acknowledged. The reply is one history.Outcome.
type probeMessage struct {
	Version uint64
	RunID   uint64
	Key     keyID
	Value   uint64
}

// startProbes starts the freeze probe of each site. With shares, the process of a site's first node or part runs it.
// That of a node asks the process of the other site to read. That of a part, which knows no other process, reads there itself.
func (g *generator) startProbes(ctx context.Context, group *errgroup.Group) error {
	if share := g.options.Share; share != nil && share.NodeName == "" {
		if share.PartIndex > 0 {
			return nil
		}
		for _, site := range g.options.Sites {
			g.probedSites = append(g.probedSites, g.newUnmappedSite(site.Nodes))
		}
	} else if share != nil {
		if g.options.Sites[g.shareSiteIndex].Nodes[0].Name != share.NodeName {
			return nil
		}
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", g.options.Sites[g.shareSiteIndex].ProbeAddress)
		if err != nil {
			return fmt.Errorf("listen for the freeze probe: %w", err)
		}
		// The listener outlives this process's probes, because those of other processes may end later.
		ctx, cancel := context.WithCancel(ctx)
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		group.Go(func() error {
			g.serveProbes(listener)
			return nil
		})
		group.Go(func() error {
			defer cancel()
			g.sleepUntil(ctx, g.startTime+g.options.Duration+probeGracePeriod)
			return nil
		})
	}
	var siteIndexes []int
	for siteIndex, site := range g.sites {
		if site != nil {
			siteIndexes = append(siteIndexes, siteIndex)
			group.Go(func() error {
				g.runProbe(ctx, siteIndex)
				return nil
			})
		}
	}
	g.startTimedFreezes(ctx, group, siteIndexes)
	return nil
}

// runProbe writes a freeze flag, and has it read at the farthest site as soon as it is acknowledged. Each key is written
// once, so the read must return exactly that value, and no clock is involved.
func (g *generator) runProbe(ctx context.Context, siteIndex int) {
	firstCard := firstProbeCard + cardID(siteIndex)<<24
	nextTime := g.startTime + probeSpacing*time.Duration(siteIndex)
	for sequence := 0; nextTime < g.startTime+g.options.Duration && g.sleepUntil(ctx, nextTime); sequence++ {
		key := (firstCard + cardID(sequence)).getKey(freezeField)
		if write := g.writeProbe(siteIndex, key); write.outcome == history.Succeeded {
			readTime, readerIndex := g.getTime(), g.options.findSite(g.options.Sites[siteIndex].FarthestSite)
			if readerIndex < 0 {
				readerIndex = (siteIndex + 1 + sequence) % len(g.sites)
			}
			outcome := g.requestProbeRead(ctx, readerIndex, probeMessage{probeVersion, g.runID, key, write.value})
			g.statistics[siteIndex].addLatency(probeReadLatency, g.getTime()-readTime, outcome == history.Succeeded)
		}
		nextTime = max(nextTime+probeSpacing*time.Duration(len(g.sites)), g.getTime())
	}
}

func (g *generator) writeProbe(siteIndex int, key keyID) completion {
	writeTime := g.getTime()
	write := g.executeRequest(request{command: setCommand, siteIndex: siteIndex, key: key})
	g.statistics[siteIndex].addLatency(probeWriteLatency, g.getTime()-writeTime, write.outcome == history.Succeeded)
	return write
}

func (g *generator) readProbe(siteIndex int, message probeMessage) history.Outcome {
	r := request{command: getCommand, siteIndex: siteIndex, key: message.Key}
	if g.sites[siteIndex] == nil {
		r.remoteSite = g.probedSites[siteIndex]
	}
	read := g.executeRequest(r)
	if read.outcome == history.Succeeded && read.value != message.Value {
		g.addViolation(siteIndex, message.Key,
			fmt.Errorf("stale read: the freeze probe read %#x after %#x was acknowledged", read.value, message.Value))
	}
	return read.outcome
}

func (g *generator) requestProbeRead(ctx context.Context, siteIndex int, message probeMessage) history.Outcome {
	if g.sites[siteIndex] != nil || g.probedSites != nil {
		return g.readProbe(siteIndex, message)
	}
	dialer := net.Dialer{Timeout: g.options.RequestTimeout}
	socket, err := dialer.DialContext(ctx, "tcp", g.options.Sites[siteIndex].ProbeAddress)
	if err != nil {
		return history.Refused
	}
	defer socket.Close()
	var outcome history.Outcome
	if socket.SetDeadline(time.Now().Add(g.options.RequestTimeout)) != nil ||
		binary.Write(socket, binary.LittleEndian, message) != nil || binary.Read(socket, binary.LittleEndian, &outcome) != nil {
		return history.Indeterminate
	}
	return outcome
}

func (g *generator) serveProbes(listener net.Listener) {
	var handlers errgroup.Group
	handlers.SetLimit(4 * len(g.sites))
	for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
		handlers.Go(func() error {
			defer socket.Close()
			var message probeMessage
			if socket.SetDeadline(time.Now().Add(g.options.RequestTimeout)) != nil ||
				binary.Read(socket, binary.LittleEndian, &message) != nil || message.Version != probeVersion || message.RunID != g.runID {
				return nil
			}
			return binary.Write(socket, binary.LittleEndian, g.readProbe(g.shareSiteIndex, message))
		})
	}
	_ = handlers.Wait() // The writer counts a probe without a reply as failed.
}
