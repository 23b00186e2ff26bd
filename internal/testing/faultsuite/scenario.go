package faultsuite

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/dev/diskfault"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

// rollingWriteLimit is the slowest write that does not count as a stall during a rolling restart.
const rollingWriteLimit = time.Second

// faultKind is a fault that can hit any site.
type faultKind struct {
	name  string
	build faultBuilder
}

var faultKinds = []faultKind{
	{"crash", buildCrash()},
	{"pause", buildPause},
	{"partition", buildPartition},
	{"cut-out", buildOutboundCut},
	{"cut-in", buildInboundCut},
	{"half", buildPartialCut(2)},
	{"most", buildPartialCut(3)},
	{"slow200", buildSlow(200)},
	{"slow800", buildSlow(800)},
	{"no-udp", buildFilter(wan.Filter{DropsUDP: true})},
	{"no-tcp", buildFilter(wan.Filter{DropsTCP: true})},
	{"mtu", buildFilter(wan.Filter{MTU: 1400})},
	{"mtu-icmp", buildFilter(wan.Filter{MTU: 1400, SendsICMP: true})},
	{"half-open", buildHalfOpen},
	{"flap", buildFlap},
	{"stutter", buildStutter},
	{"starve", buildStarvation},
	{"stop", buildGracefulRestart},
	{"pause-cut", buildPauseAndPartition},
	{"clock-fwd", buildClockSteps(1)},
	{"clock-back", buildClockSteps(-1)},
	{"clock-cut", buildPartitionAndClockSteps},
	{"reboot", buildCrash(removeRuntimeDirectory)},
	{"wipe", buildCrash(removeDataDirectory)},
	{"rollback", buildRollback()},
	{"restore", buildRollback(removeRuntimeDirectory)},
	{"bad-store", buildCorruption("store")},
	{"bad-log", buildCorruption("log")},
	{"full-disk", buildDiskError(diskfault.Full, syscall.ENOSPC)},
	{"bad-sync", buildDiskError(diskfault.SyncError, syscall.EIO)},
	{"slow-disk", buildDiskDelay(diskfault.Slow)},
	{"stalled-disk", buildDiskDelay(diskfault.Stalled)},
	{"hung-disk", buildDiskDelay(diskfault.Hung)},
}

// nodeKindNames are the kinds that can hit one node among several of a site. The emulated network has only sites.
var nodeKindNames = []string{"crash", "pause", "stutter", "starve", "stop", "clock-fwd", "wipe", "rollback", "bad-store", "full-disk", "hung-disk"}

// nodePrefix starts the names of the scenarios that need several nodes per site.
const nodePrefix = "node-"

// As a site count, allSites selects every site of its role, and mostSites just over half of them.
const (
	allSites  = -1
	mostSites = -2
)

// scenario is a fault of a number of voter and non-voter sites.
type scenario struct {
	faultKind
	voterCount, nonVoterCount int
}

// getCheckLimit returns the target for the slowest check while one node or site stops, is cut off or returns. It
// returns zero for any other fault, through which reads may wait for a write.
func (s scenario) getCheckLimit() time.Duration {
	isOutage := slices.ContainsFunc([]string{"-crash", "-stop", "-pause", "-partition", "-pause-cut"}, func(suffix string) bool {
		return strings.HasSuffix(s.name, suffix)
	})
	switch {
	case !isOutage || s.voterCount+s.nonVoterCount != 1:
		return 0
	case s.voterCount == 1:
		return 150 * time.Millisecond
	default:
		return 60 * time.Millisecond
	}
}

// getScenarios returns every scenario. The prefix n stands for a non-voter site, v for a voter site, and vv for two.
// A change scenario has its fault at a voter site during a membership change.
func getScenarios() []scenario {
	scenarios := []scenario{{faultKind: faultKind{"none", buildNoFault}}}
	addGroup := func(prefix string, voterCount, nonVoterCount int, names ...string) {
		for _, kind := range faultKinds {
			if len(names) == 0 || slices.Contains(names, kind.name) {
				scenarios = append(scenarios, scenario{faultKind{prefix + "-" + kind.name, kind.build}, voterCount, nonVoterCount})
			}
		}
	}
	addGroup("n", 0, 1, "crash", "pause", "partition", "cut-out", "cut-in", "half", "most", "slow200", "slow800", "flap", "stutter", "starve",
		"no-udp", "no-tcp", "mtu", "mtu-icmp", "half-open",
		"pause-cut", "clock-fwd", "clock-back", "clock-cut", "wipe", "rollback", "bad-store",
		"full-disk", "bad-sync", "slow-disk", "stalled-disk", "hung-disk")
	addGroup("v", 1, 0)
	addGroup("vv", 2, 0, "crash", "pause", "partition", "wipe", "restore", "full-disk", "stalled-disk")
	addGroup("minority", 2, 2, "partition")
	addGroup("many", 1, mostSites, "partition")
	addGroup("majority", 3, 0, "crash", "pause")
	addGroup("all", allSites, allSites, "crash", "reboot", "clock-back", "full-disk")
	addGroup("voters", allSites, 0, "bad-sync") // Without voters, a non-voter has nothing to sync.
	addGroup("voters", allSites, 0, "stutter", "starve")
	scenarios = append(scenarios,
		scenario{faultKind{"rolling", buildRollingRestart}, allSites, allSites},
		scenario{faultKind: faultKind{"loss1", buildLoss(1)}},
		scenario{faultKind: faultKind{"loss10", buildLoss(10)}},
		scenario{faultKind{"change-add-site", buildSiteAddition(buildCrash())}, 1, 1},
		scenario{faultKind{"change-replace", buildReplacement(buildPartition)}, 2, 0},
		scenario{faultKind{"change-move-voter", buildVoterMove(buildCrash())}, 1, 0},
		scenario{faultKind{"leader-crash", buildLeaderSiteFault(buildCrash())}, 1, 0},
		scenario{faultKind{"leaders-crash", buildLeaderSiteFault(buildCrash())}, 2, 0},
		scenario{faultKind{"leaders-partition", buildLeaderSiteFault(buildPartition)}, 2, 0},
		scenario{faultKind{"standby", buildStandbyReplacement(buildCrash())}, 3, 0},
		scenario{faultKind{"standby-cut", buildStandbyReplacement(buildPartition)}, 3, 0},
		scenario{faultKind{nodePrefix + "drain-cut", buildDrain(buildPartition)}, 1, 0},
		scenario{faultKind{nodePrefix + "drain-crash", buildDrain(buildOnOneNode(buildCrash()))}, 1, 0})
	for _, kind := range faultKinds {
		if slices.Contains(nodeKindNames, kind.name) {
			scenarios = append(scenarios,
				scenario{faultKind{nodePrefix + "n-" + kind.name, buildOnOneNode(kind.build)}, 0, 1},
				scenario{faultKind{nodePrefix + "v-" + kind.name, buildOnOneNode(kind.build)}, 1, 0})
		}
	}
	return scenarios
}

// GetScenarioNames returns the names of all scenarios, in the order in which they run.
func GetScenarioNames() []string {
	var names []string
	for _, s := range getScenarios() {
		names = append(names, s.name)
	}
	return names
}

// selectScenarios returns the matches of each pattern in turn, so a repeated pattern repeats its scenarios.
func selectScenarios(patterns []string, nodesPerSite int) (selected []scenario, err error) {
	available := slices.DeleteFunc(getScenarios(), func(s scenario) bool { return nodesPerSite < 2 && strings.HasPrefix(s.name, nodePrefix) })
	if len(patterns) == 0 {
		return available, nil
	}
	for _, pattern := range patterns {
		previousCount := len(selected)
		for _, s := range available {
			if isMatch, _ := path.Match(pattern, s.name); isMatch { // A malformed pattern matches nothing.
				selected = append(selected, s)
			}
		}
		if len(selected) == previousCount {
			return nil, fmt.Errorf("scenario pattern %q matches none of %s; %s* needs at least 2 nodes per site",
				pattern, strings.Join(GetScenarioNames(), " "), nodePrefix)
		}
	}
	return selected, nil
}

// selectSites returns count sites from firstIndex on, cyclically.
func selectSites(sites []string, firstIndex, count int) (selected []string) {
	if count == allSites {
		return sites
	}
	if count == mostSites {
		count = len(sites)/2 + 1
	}
	for offset := range count {
		selected = append(selected, sites[(firstIndex+offset)%len(sites)])
	}
	return selected
}

// buildEpisode gives consecutive values of rotation different sites.
func (r *runner) buildEpisode(s scenario, rotation int) episode {
	const nonVoterStride = 11 // Spreads the choice over the regions, whose sites are adjacent.
	sites := slices.Concat(selectSites(r.voterSites, rotation, s.voterCount), selectSites(r.nonVoterSites, rotation*nonVoterStride, s.nonVoterCount))
	result := episode{name: s.name, checkLimit: s.getCheckLimit(), faults: []fault{s.build(r, sites, r.options.FaultDuration)}}
	switch {
	case s.name == "rolling":
		result.writeLimit = rollingWriteLimit
	case strings.HasPrefix(s.name, "standby"):
		result.writeLimit = r.getWriteLimit(1)
	case s.name == "voters-stutter":
		result.writeLimit = r.getWriteLimit(len(sites))
	case s.name == "none" || len(sites) > 0 && s.voterCount != allSites && s.voterCount <= 2:
		result.writeLimit = r.getWriteLimit(s.voterCount)
	}
	return result
}

// drawEpisode returns overlapping faults of up to two voter sites and two non-voter sites, one fault per site.
// It draws the same numbers whatever the cluster does, so a seed fixes the sequence of episodes.
func (r *runner) drawEpisode(random *rand.Rand) episode {
	voterCount := random.IntN(3)
	nonVoterCount := max(random.IntN(3), 1-voterCount)
	result := episode{writeLimit: r.getWriteLimit(voterCount), skipsBalance: random.IntN(2) == 0}
	var names []string
	addFaults := func(prefix string, sites []string, count int) {
		for _, siteIndex := range random.Perm(len(sites))[:count] {
			kind := faultKinds[random.IntN(len(faultKinds))]
			if prefix == "n" && kind.name == "bad-log" { // A non-voter has no log entries.
				kind = faultKinds[0]
			}
			name := prefix + "-" + kind.name
			if r.options.Cluster.NodesPerSite > 1 && slices.Contains(nodeKindNames, kind.name) && random.IntN(2) == 0 {
				name, kind.build = nodePrefix+name, buildOnOneNode(kind.build)
			}
			// Squaring makes faults that are shorter than a lease common.
			fraction := random.Float64()
			f := kind.build(r, sites[siteIndex:siteIndex+1], time.Duration(fraction*fraction*2*float64(r.options.FaultDuration)))
			f.delay = time.Duration(random.Int64N(int64(r.options.FaultDuration))) / 2
			f.waitForEffect = nil // A repair should also meet a node in the middle of its reaction.
			result.faults, names = append(result.faults, f), append(names, name)
		}
	}
	addFaults("v", r.voterSites, voterCount)
	addFaults("n", r.nonVoterSites, nonVoterCount)
	result.name = strings.Join(names, "+")
	return result
}
