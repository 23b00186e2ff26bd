package status

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// SlowSyncMs is the duration of a sync above which a disk is slow.
	SlowSyncMs = 250
	// slowLinkMarginMs is the increase of a round trip at which a link is slow.
	slowLinkMarginMs = 100
	// maxListedNameCount keeps a list of nodes readable.
	maxListedNameCount = 5
)

// Diagnose returns the problems of the node, with at most one for each kind, peer and detail.
// Every health check, report and alert derives from it.
func (n *Node) Diagnose() []Problem {
	switch {
	case n.IsRemoved:
		return []Problem{{Kind: Removed}}
	case n.ClusterID == "":
		return slices.Concat([]Problem{{Kind: NotBootstrapped}}, n.ConnectionProblems, n.diagnoseClock())
	}
	var blockages []Problem
	for _, blockage := range n.Blockages {
		blockages = append(blockages, Problem{Kind: RangesBlocked, Detail: blockage.Cause})
	}
	return slices.Concat(blockages, n.ConnectionProblems, n.diagnoseExclusion(), n.diagnoseRoundTrips(), n.diagnoseVoters(), n.diagnoseStandbys(),
		n.diagnoseResources(), n.diagnoseClock(), n.diagnoseSettings())
}

// CheckServing returns the reason why a node that has joined refuses the commands of some of its ranges, or nil.
func (n *Node) CheckServing() error {
	switch {
	case n.IsRemoved:
		return errors.New("this node has been removed from the cluster")
	case n.IsUnconfirmed && n.UnavailableRangeCount == 0 && n.ClusterID != "":
		return errors.New("no quorum has confirmed this node's settings")
	case n.UnavailableRangeCount == 0 || n.ClusterID == "":
		return nil
	case len(n.Blockages) > 0:
		return fmt.Errorf("%d ranges are blocked: %s", n.BlockedRangeCount, n.Blockages[0].Cause)
	}
	return fmt.Errorf("a majority of the voters of %d ranges is unreachable", n.UnavailableRangeCount)
}

// CheckReady returns the reason why the node should not receive clients, or nil.
func (n *Node) CheckReady() error {
	switch {
	case n.IsRemoved:
		return n.CheckServing()
	case n.IsDraining:
		return errors.New("draining")
	case n.ClusterID == "":
		return errors.New("not bootstrapped" + n.describeCause())
	case n.IsReady:
		return nil
	case len(n.Blockages) > 0:
		return fmt.Errorf("not ready: %d ranges are blocked: %s", n.BlockedRangeCount, n.Blockages[0].Cause)
	case n.IsExcluded:
		return errors.New("not ready: " + n.describeExclusion())
	case n.UncopiedRangeCount > 0:
		return errors.New("not ready: " + n.DescribeCopy() + n.describeCause())
	case n.IsUnconfirmed && n.LeasedRangeCount == n.RangeCount:
		return fmt.Errorf("not ready: %w%s", n.CheckServing(), n.describeCause())
	}
	return fmt.Errorf("not ready: %d of %d ranges leased, %d leaderless, %d recovering%s",
		n.LeasedRangeCount, n.RangeCount, n.LeaderlessRangeCount, n.RecoveringRangeCount, n.describeCause())
}

// describeCause returns a suffix with the first problem that can keep a node from being ready, if there is one.
func (n *Node) describeCause() string {
	for _, problem := range n.Diagnose() {
		if slices.Contains([]ProblemKind{PeerRefused, DuplicateNode, RoundTripTooLong, MajorityLost, StoragePaused, SlowDisk}, problem.Kind) {
			return "; " + problem.Describe()
		}
	}
	return ""
}

// Describe returns the detail, with the peer unless the detail names it.
func (p Problem) Describe() string {
	if strings.Contains(p.Detail, p.Peer) {
		return p.Detail
	}
	return fmt.Sprintf("%s (peer %s)", p.Detail, p.Peer)
}

// listVoters returns the sorted names of the voters of the node's ranges that isSelected accepts.
func (n *Node) listVoters(isSelected func(Peer) bool) (names []string) {
	for _, peer := range n.Peers {
		if peer.IsVoter && isSelected(peer) {
			names = append(names, peer.Name)
		}
	}
	slices.Sort(names)
	return names
}

func (n *Node) diagnoseVoters() (problems []Problem) {
	unreachable := n.listVoters(func(peer Peer) bool { return !peer.IsLive })
	if len(unreachable) == 0 {
		return nil
	}
	if detail := "cannot reach " + FormatNames(unreachable); n.UnavailableRangeCount > n.BlockedRangeCount {
		problems = append(problems, Problem{Kind: MajorityLost, Detail: detail})
	} else if n.AtRiskRangeCount > 0 && n.VoterRangeCount > 0 { // If a voter is down, the other voters report it.
		problems = append(problems, Problem{Kind: MajorityAtRisk, Detail: detail})
	}
	for _, name := range unreachable {
		problems = append(problems, Problem{Kind: VoterUnreachable, Peer: name, Detail: "cannot reach " + name})
	}
	return problems
}

func (n *Node) diagnoseRoundTrips() (problems []Problem) {
	if distant := n.listVoters(func(peer Peer) bool { return peer.IsAnswering && peer.RoundTripMs > n.MaxRoundTripMs }); len(distant) > 0 {
		problems = append(problems, Problem{
			Kind: RoundTripTooLong, Detail: fmt.Sprintf("the round trip to %s exceeds the %.0f ms that lease_period allows", FormatNames(distant), n.MaxRoundTripMs),
		})
	}
	var slowLinks []Problem
	minIncreaseMs := math.Inf(1)
	for _, peer := range n.Peers {
		if increaseMs := peer.RoundTripMs - peer.BaselineRoundTripMs; peer.IsVoter && peer.IsLive && increaseMs > slowLinkMarginMs {
			minIncreaseMs = min(minIncreaseMs, increaseMs)
			slowLinks = append(slowLinks, Problem{Kind: SlowLink, Peer: peer.Name, Detail: describeSlowLink(peer.Name, increaseMs)})
		}
	}
	if len(slowLinks) > 1 && len(slowLinks) == len(n.listVoters(func(peer Peer) bool { return peer.IsLive })) {
		slowLinks = []Problem{{Kind: SlowLink, Detail: describeSlowLink("every voter", minIncreaseMs)}}
	}
	return append(problems, slowLinks...)
}

// describeSlowLink rounds the increase, so that the text stays the same between measurements.
func describeSlowLink(target string, increaseMs float64) string {
	return fmt.Sprintf("the round trip to %s is %.0f ms longer than usual", target, math.Round(increaseMs/10)*10)
}

func (n *Node) diagnoseResources() (problems []Problem) {
	if n.Shortage != nil {
		problems = append(problems, *n.Shortage)
	}
	if n.DiskProbeMs > SlowSyncMs {
		problems = append(problems, Problem{Kind: SlowDisk, Detail: fmt.Sprintf("a sync of the disk takes at least %.1f s", n.DiskProbeMs/1000)})
	} else if n.IsPausing {
		problems = append(problems, Problem{Kind: Overloaded, Detail: "the machine repeatedly pauses the process or starves it of CPU time"})
	} else if n.IsCongested && n.UnavailableRangeCount == 0 { // The feed of a node that is cut off lags too.
		detail := "writes queue for the disk or the network"
		if n.QueueingLevel >= 1 {
			detail = "work queues for the CPUs"
		}
		problems = append(problems, Problem{Kind: Overloaded, Detail: detail})
	}
	return problems
}

func (n *Node) diagnoseClock() []Problem {
	switch {
	case n.IsClockDisputed:
		offset, direction := time.Duration(n.ClockOffsetMs*float64(time.Millisecond)), "ahead"
		if offset < 0 {
			direction = "behind"
		}
		return []Problem{{Kind: ClockDisputed, Detail: fmt.Sprint(offset.Abs().Round(100*time.Microsecond), " ", direction)}}
	case n.HasClockSource || n.MaxWireVersion == 0: // A release without wire versions does not report its source.
		return nil
	case n.ClockSource == "stated":
		return []Problem{{Kind: ClockStepped}}
	}
	return []Problem{{Kind: NoClockSource}}
}

// FormatNames joins the first few names, and counts the rest.
func FormatNames(names []string) string {
	if len(names) > maxListedNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNameCount], ", "), len(names)-maxListedNameCount)
	}
	return strings.Join(names, ", ")
}
