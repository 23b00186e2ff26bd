package workload

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
)

// NodeUsage is what one node consumed during the measurement.
type NodeUsage struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	IsVoter bool   `json:"voter"`
	Usage
	// StealShare is the share of the CPU time of the node's machine that the hypervisor took, or negative if that is unknown.
	StealShare         float64 `json:"steal_share"`
	ReadCount          uint64  `json:"read_count"`
	LocalReadCount     uint64  `json:"local_read_count"`     // Answered inside the site.
	ImmediateReadCount uint64  `json:"immediate_read_count"` // Answered by the node without a wait.
}

// Usage is the resource use of a node. Rates are in bytes per second.
type Usage struct {
	Cores          float64 `json:"cores"`
	WANSendRate    float64 `json:"wan_send_rate"`
	WANReceiveRate float64 `json:"wan_receive_rate"`
	SiteSendRate   float64 `json:"site_send_rate"`
	ResidentBytes  float64 `json:"resident_bytes"` // At the end, or at the peak of an overload.
}

func (u *Usage) getFields() []*float64 {
	return []*float64{&u.Cores, &u.WANSendRate, &u.WANReceiveRate, &u.SiteSendRate, &u.ResidentBytes}
}

// GroupUsage summarizes a group of nodes, each field by itself.
type GroupUsage struct {
	NodeCount   int    `json:"node_count"`
	Median      Usage  `json:"median"`
	Max         Usage  `json:"max"`
	BusiestNode string `json:"busiest_node"` // By CPU.
}

func summarizeUsage(nodes []NodeUsage, isVoter bool) (group GroupUsage) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node NodeUsage) bool { return node.IsVoter != isVoter })
	group.NodeCount = len(nodes)
	if group.NodeCount == 0 {
		return group
	}
	group.BusiestNode = slices.MaxFunc(nodes, func(a, b NodeUsage) int { return cmp.Compare(a.Cores, b.Cores) }).Name
	for fieldIndex, median := range group.Median.getFields() {
		values := make([]float64, len(nodes))
		for index := range nodes {
			values[index] = *nodes[index].getFields()[fieldIndex]
		}
		slices.Sort(values)
		*median, *group.Max.getFields()[fieldIndex] = values[len(values)/2], values[len(values)-1]
	}
	return group
}

// measureResources waits through the measurement. It omits a node that restarted or did not answer at either end.
func (g *generator) measureResources(ctx context.Context) (nodes []NodeUsage, generatorCores float64) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, site := range g.options.Sites {
		for nodeIndex, node := range site.Nodes {
			if g.options.GetStatus == nil || !g.options.Share.isMonitoring(site, nodeIndex) {
				continue
			}
			group.Go(func() {
				first, firstTime := g.getStatusAt(ctx, node, g.startTime)
				peakBytes := g.getPeakResidentBytes(ctx, node)
				last, lastTime := g.getStatusAt(ctx, node, g.startTime+g.options.Duration)
				if first != nil && last != nil && first.ProcessID == last.ProcessID {
					usage := subtractStatus(last, first, (lastTime - firstTime).Seconds())
					usage.Name, usage.Site, usage.IsVoter = node.Name, site.Name, node.IsVoter
					usage.ResidentBytes = max(usage.ResidentBytes, float64(peakBytes))
					mutex.Lock()
					defer mutex.Unlock()
					nodes = append(nodes, usage)
				}
			})
		}
	}
	for siteIndex, site := range g.routedSites {
		if site != nil {
			group.Go(func() { g.measureHedges(ctx, siteIndex) })
		}
	}
	g.sleepUntil(ctx, g.startTime)
	firstMachineTimes := status.ReadMachineTimes()
	firstCPUTime := getProcessCPUTime()
	g.sleepUntil(ctx, g.startTime+g.options.Duration)
	generatorCores = float64(getProcessCPUTime()-firstCPUTime) / float64(g.options.Duration)
	stealShare := getStealShare(status.ReadMachineTimes(), firstMachineTimes)
	group.Wait()
	for siteIndex, site := range g.sites {
		if site != nil && stealShare >= 0 {
			g.statistics[siteIndex].StealShares = []float64{stealShare}
		}
	}
	return nodes, generatorCores
}

// measureHedges waits through the measurement. No other goroutine uses the fields that it sets.
func (g *generator) measureHedges(ctx context.Context, siteIndex int) {
	reader, statistics := g.routedSites[siteIndex].reader, &g.statistics[siteIndex]
	g.sleepUntil(ctx, g.startTime)
	first := reader.GetStatistics()
	g.sleepUntil(ctx, g.startTime+g.options.Duration)
	last := reader.GetStatistics()
	statistics.HedgeCount, statistics.FallbackCount = last.HedgeCount-first.HedgeCount, last.FallbackCount-first.FallbackCount
}

// getStealShare returns -1 for a system or release that reports no times.
func getStealShare(last, first status.MachineTimes) float64 {
	if last.MachineCPUSeconds <= first.MachineCPUSeconds {
		return -1
	}
	return (last.MachineStealSeconds - first.MachineStealSeconds) / (last.MachineCPUSeconds - first.MachineCPUSeconds)
}

func (g *generator) getStatusAt(ctx context.Context, node Node, queryTime time.Duration) (*status.Node, time.Duration) {
	g.sleepUntil(ctx, queryTime)
	ctx, cancel := context.WithTimeout(ctx, g.options.RequestTimeout)
	defer cancel()
	document, err := g.options.GetStatus(ctx, node)
	if err != nil {
		return nil, 0
	}
	return document, g.getTime()
}

// getIncrease tolerates a counter that went backwards, as one that the node derives from two others can.
func getIncrease(last, first uint64) uint64 { return last - min(first, last) }

func subtractStatus(last, first *status.Node, seconds float64) NodeUsage {
	usage := NodeUsage{Usage: Usage{
		Cores:          (last.CPUSeconds - first.CPUSeconds) / seconds,
		WANSendRate:    float64(getIncrease(last.WANSentBytes, first.WANSentBytes)) / seconds,
		WANReceiveRate: float64(getIncrease(last.WANReceivedBytes, first.WANReceivedBytes)) / seconds,
		SiteSendRate:   float64(getIncrease(last.SiteSentBytes, first.SiteSentBytes)) / seconds,
		ResidentBytes:  float64(last.ResidentBytes),
	}}
	usage.StealShare = getStealShare(last.MachineTimes, first.MachineTimes)
	usage.ImmediateReadCount = getIncrease(last.LocalReadCount, first.LocalReadCount)
	usage.LocalReadCount = usage.ImmediateReadCount + getIncrease(last.WaitedReadCount, first.WaitedReadCount) + getIncrease(last.SiteReadCount, first.SiteReadCount)
	usage.ReadCount = usage.LocalReadCount + getIncrease(last.RemoteReadCount, first.RemoteReadCount) + getIncrease(last.RefusedReadCount, first.RefusedReadCount)
	return usage
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The call fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
