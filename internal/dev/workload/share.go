package workload

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/history"
)

// connectShare connects to the site of the share, and fixes the slots whose load this process generates.
func (g *generator) connectShare() error {
	share := g.options.Share
	if !share.StartAt.IsZero() { // Load needs no start time.
		// All processes use StartAt as the origin. Adding to the current time keeps the monotonic clock reading.
		g.origin = g.origin.Add(share.StartAt.Sub(g.origin))
		g.runID = uint64(share.StartAt.UnixNano())
	}
	if share.NodeName == "" {
		return g.connectSharePart()
	}
	for siteIndex, site := range g.options.Sites {
		for nodeIndex, node := range site.Nodes {
			if node.Name == share.NodeName {
				return g.connectShareNode(siteIndex, nodeIndex)
			}
			g.processIndex++
		}
	}
	return fmt.Errorf("node %q is not in the cluster", share.NodeName)
}

// The process indexes of parts follow those of nodes.
const firstPartProcessIndex, maxPartCount = 1 << 16, 256

// getName returns the empty string for a nil Share, which is the whole load.
func (s *Share) getName() string {
	switch {
	case s == nil:
		return ""
	case s.NodeName != "":
		return s.NodeName
	}
	return fmt.Sprintf("%s %d/%d", s.SiteName, s.PartIndex+1, s.PartCount)
}

// isMonitoring reports whether the Share measures the resource use of a node. Each node has one such Share.
func (s *Share) isMonitoring(site Site, nodeIndex int) bool {
	return s == nil || s.NodeName == site.Nodes[nodeIndex].Name || s.SiteName == site.Name && nodeIndex%s.PartCount == s.PartIndex
}

func (g *generator) connectSharePart() (err error) {
	share := g.options.Share
	if g.shareSiteIndex = g.options.findSite(share.SiteName); g.shareSiteIndex < 0 {
		return fmt.Errorf("site %q is not in the cluster", share.SiteName)
	}
	if share.PartIndex < 0 || share.PartIndex >= share.PartCount || share.PartCount > maxPartCount {
		return fmt.Errorf("part is %d/%d, expected I/N with 1 <= I <= N <= %d", share.PartIndex+1, share.PartCount, maxPartCount)
	}
	g.processIndex, g.ownedSlots = firstPartProcessIndex+g.shareSiteIndex*maxPartCount+share.PartIndex, map[topology.Slot]bool{}
	for slot := share.PartIndex; slot < topology.SlotCount; slot += share.PartCount {
		g.ownedSlots[topology.Slot(slot)] = true
	}
	g.sites[g.shareSiteIndex], err = g.connectSite(g.options.Sites[g.shareSiteIndex])
	return err
}

func (g *generator) connectShareNode(siteIndex, nodeIndex int) error {
	nodes := g.options.Sites[siteIndex].Nodes
	site, err := g.connectSite(g.options.Sites[siteIndex])
	if err != nil {
		return err
	}
	table := site.table.Load()
	g.sites[siteIndex], g.shareSiteIndex, g.shareNode = site, siteIndex, table.nodes[nodeIndex%len(table.nodes)] // A proxy is the only node.
	g.ownedSlots = table.getSlots(g.options.Sites[siteIndex], nodeIndex)
	if len(g.ownedSlots) == 0 {
		return fmt.Errorf("the placement gives no slot to node %s at %s", nodes[nodeIndex].Name, nodes[nodeIndex].ClientAddress)
	}
	if len(nodes) > 1 && nodes[nodeIndex].HeartbeatAddress != "" {
		g.takeover.slots = table.getSlots(g.options.Sites[siteIndex], (nodeIndex+len(nodes)-1)%len(nodes))
		g.takeover.address, g.takeover.nextAddress = nodes[nodeIndex].HeartbeatAddress, nodes[(nodeIndex+1)%len(nodes)].HeartbeatAddress
	}
	return nil
}

func (t *routingTable) getSlots(site Site, nodeIndex int) map[topology.Slot]bool {
	slots, getIndex := map[topology.Slot]bool{}, func(slot topology.Slot) int { return site.GetHolderIndexes(slot)[0] }
	if site.GetHolderIndexes == nil {
		getIndex = func(slot topology.Slot) int { return slices.Index(t.nodes, t.getOwner(slot)) }
	}
	for slot := range topology.Slot(topology.SlotCount) {
		if getIndex(slot) == nodeIndex {
			slots[slot] = true
		}
	}
	return slots
}

// getSiteShare returns the fraction of the load that comes from the sites of this process.
func (g *generator) getSiteShare() float64 {
	if g.options.Share == nil {
		return 1
	}
	return g.traffic.getSiteShare(g.shareSiteIndex)
}

func (g *generator) isOwned(card cardID) bool {
	return g.ownedSlots == nil || g.ownedSlots[card.getSlot()]
}

func (g *generator) getOwnedSlotShare() float64 {
	if g.ownedSlots == nil {
		return 1
	}
	return float64(len(g.ownedSlots)) / topology.SlotCount
}

// sampleResolution is the unit of time in a sample. Intervals are rounded outwards.
const sampleResolution = 50 * time.Microsecond

// sample is part of a history, in columns of differences from the previous operation, which compress well.
type sample struct {
	Keys, Values, Starts, Durations []int64
	Expected                        []uint64
	Kinds                           []history.Kind
	Outcomes                        []history.Outcome
}

// sampleHistory keeps the operations on the sampled values of the sampled cards. Every process selects the same ones.
func (g *generator) sampleHistory(operations []history.Operation) (s sample) {
	operations = slices.DeleteFunc(operations, func(operation history.Operation) bool {
		card := keyID(operation.Key).getCard()
		isInitial := operation.Value&history.InitialBit != 0
		return !g.traffic.sampledCards[card] || !isInitial && !g.traffic.isSampledValue(card, operation.Value)
	})
	slices.SortFunc(operations, func(a, b history.Operation) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value))
	})
	var previous history.Operation
	for _, operation := range operations {
		operation.Start = operation.Start/sampleResolution - 1
		operation.End = operation.End/sampleResolution + 1
		s.Keys = append(s.Keys, int64(operation.Key-previous.Key))
		s.Values = append(s.Values, int64(operation.Value-previous.Value))
		s.Starts = append(s.Starts, int64(operation.Start-previous.Start))
		s.Durations = append(s.Durations, int64(operation.End-operation.Start))
		s.Expected = append(s.Expected, operation.Expected)
		s.Kinds, s.Outcomes = append(s.Kinds, operation.Kind), append(s.Outcomes, operation.Outcome)
		previous = operation
	}
	return s
}

func (s *sample) isValid() bool {
	lengths := []int{len(s.Keys), len(s.Values), len(s.Starts), len(s.Durations), len(s.Expected), len(s.Kinds), len(s.Outcomes)}
	return slices.Min(lengths) == slices.Max(lengths)
}

func (s *sample) appendOperations(operations []history.Operation) []history.Operation {
	var operation history.Operation
	for index := range s.Keys {
		operation.Key += uint64(s.Keys[index])
		operation.Value += uint64(s.Values[index])
		operation.Start += time.Duration(s.Starts[index]) * sampleResolution
		operation.End = operation.Start + time.Duration(s.Durations[index])*sampleResolution
		operation.Expected, operation.Kind, operation.Outcome = s.Expected[index], s.Kinds[index], s.Outcomes[index]
		operations = append(operations, operation)
	}
	return operations
}
