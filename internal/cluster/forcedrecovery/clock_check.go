package forcedrecovery

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// maxClockDifference is how far the system clocks of voters without a source may differ. The command's machine may have none.
const maxClockDifference = 5 * time.Second

// ClockOffset bounds by how much a node's clock is ahead of the command's.
type ClockOffset struct{ Min, Max time.Duration }

func (o ClockOffset) agreesWithHalf(others []ClockOffset) bool {
	count := 0
	for _, other := range others {
		if o.Min-maxClockDifference <= other.Max && other.Min-maxClockDifference <= o.Max {
			count++
		}
	}
	return 2*count >= len(others)
}

// ListSuspectClocks returns the nodes of offsets that must not get a vote, because keys expire by the voters' time. The nodes cannot tell once
// most voters are gone. A clock must agree with half of all clocks, and with half of those of the voters; both sets include the command's.
func ListSuspectClocks(cluster *topology.Cluster, offsets map[topology.NodeID]ClockOffset) (suspects []topology.NodeID) {
	all, ofVoters := append(slices.Collect(maps.Values(offsets)), ClockOffset{}), []ClockOffset{{}}
	for id, offset := range offsets {
		if cluster.FindSite(cluster.GetNode(id).Site).IsVoter {
			ofVoters = append(ofVoters, offset)
		}
	}
	for id, offset := range offsets {
		if !offset.agreesWithHalf(all) || !offset.agreesWithHalf(ofVoters) {
			suspects = append(suspects, id)
		}
	}
	return sortNodeIDs(suspects)
}

// CheckNewVoters returns an error if next gives a vote to one of suspects that it lacks in cluster.
func CheckNewVoters(cluster, next *topology.Cluster, suspects []topology.NodeID) error {
	for rangeID := range next.IterateRanges(next.ListKeyspaceIDs()...) {
		for _, id := range next.GetVoters(rangeID) {
			if slices.Contains(suspects, id) && !slices.Contains(cluster.GetVoters(rangeID), id) {
				return fmt.Errorf("node %s would become a voter, and its clock differs by over %v from those of most nodes, or of the remaining voters and this machine; "+
					"correct the wrong clocks, because keys could expire early", next.GetNode(id).Name, maxClockDifference)
			}
		}
	}
	return nil
}
