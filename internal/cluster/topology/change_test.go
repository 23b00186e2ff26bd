package topology

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildUniformCluster(t *testing.T, rangeCount, siteCount, voterCount, nodesPerSite int) *Cluster {
	var sites []Site
	var nodes []Node
	for siteIndex := range siteCount {
		site := Site{Name: fmt.Sprint("s", siteIndex), Region: fmt.Sprint("r", siteIndex), IsVoter: siteIndex < voterCount}
		sites = append(sites, site)
		for index := range nodesPerSite {
			nodes = append(nodes, Node{ID: NodeID(len(nodes) + 1), Name: fmt.Sprint(site.Name, "-", index), Site: site.Name})
		}
	}
	return requireCluster(t)(NewCluster(rangeCount, 1, sites, nodes))
}

func requireCluster(t *testing.T) func(*Cluster, error) *Cluster {
	return func(cluster *Cluster, err error) *Cluster {
		t.Helper()
		require.NoError(t, err)
		return cluster
	}
}

func countNewCopies(before, after *Cluster, site string) (copyCount int) {
	for index := range before.RangeCount {
		old := before.GetHolders(site, RangeID(index))
		copyCount += len(appendMissing(old, after.GetHolders(site, RangeID(index)))) - len(old)
	}
	return copyCount
}

// countMaxPeers returns the largest number of nodes with which one node has a lease stream.
func countMaxPeers(c *Cluster) (maxCount int) {
	peers := make(map[NodeID]map[NodeID]bool)
	for _, node := range c.Nodes {
		peers[node.ID] = make(map[NodeID]bool)
	}
	for rangeID := range RangeID(c.RangeCount) {
		for _, site := range c.Sites {
			for _, holder := range c.GetHolders(site.Name, rangeID) {
				for _, voter := range c.GetVoters(rangeID) {
					peers[holder][voter], peers[voter][holder] = true, true
					maxCount = max(maxCount, len(peers[holder]), len(peers[voter]))
				}
			}
		}
	}
	return maxCount
}

func TestPeerCountIsIndependentOfNodesPerSite(t *testing.T) {
	const rangeCount, siteCount = 1024, 10
	for _, nodesPerSite := range []int{5, 25} {
		origin := buildUniformCluster(t, rangeCount, siteCount, 5, nodesPerSite)
		grown := requireCluster(t)(origin.AddNodes("s0", []Node{{Name: "new"}}))
		if movedCount := countNewCopies(origin, grown, "s0"); movedCount > rangeCount/3 {
			t.Errorf("adding a node to %d moves %d of %d ranges, expected about a quarter", nodesPerSite, movedCount, rangeCount)
		}
		for _, target := range []*Cluster{grown, requireCluster(t)(origin.RemoveNode("s0-1"))} {
			for current := origin; current != nil; {
				if peerCount := countMaxPeers(current); peerCount > 3*siteCount {
					t.Errorf("version %d with %d nodes per site gives a node %d peers", current.Version, nodesPerSite, peerCount)
				}
				next, _, err := current.GetNextStep(target)
				current = requireCluster(t)(next, err)
			}
		}
	}
}

func TestSixthVoterSiteTakesItsShare(t *testing.T) {
	cluster := buildUniformCluster(t, 256, 7, 5, 2)
	useCounts := make(map[string]int)
	for index, row := range requireCluster(t)(cluster.SetVoterRole("s5", true)).newDraft().voterSites {
		if len(appendMissing(row, cluster.VoterIntervals[0].Sites)) > MaxVoterCount+1 {
			t.Fatalf("range %d changes several voters: %q", index, row)
		}
		for _, name := range row {
			useCounts[name]++
		}
	}
	if counts := slices.Collect(maps.Values(useCounts)); len(counts) != 6 || slices.Min(counts) < 200 {
		t.Fatalf("sites vote on %v ranges, expected about 213 each", useCounts)
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	cluster := buildUniformCluster(t, 4, 4, 3, 1)
	for expected, change := range map[string]func() (*Cluster, error){
		"2 voter sites":          func() (*Cluster, error) { return cluster.RemoveSite("s0") },
		"only holder":            func() (*Cluster, error) { return cluster.DrainNode("s3-0") },
		"not in the cluster":     func() (*Cluster, error) { return cluster.AddNodes("s9", nil) },
		"already in the cluster": func() (*Cluster, error) { return cluster.AddNodes("s0", []Node{{Name: "s1-0"}}) },
		"has no nodes":           func() (*Cluster, error) { return cluster.AddSite(Site{Name: "s9", IsVoter: true}, nil) },
		"not a non-voter":        func() (*Cluster, error) { return cluster.MoveVoterRole("s0", "s1") },
		"at least 5":             func() (*Cluster, error) { return cluster.ReplaceNode(1, Node{ID: 4, Name: "n"}) },
		"copies_per_site is 0":   func() (*Cluster, error) { return cluster.SetCopiesPerSite(0) },
	} {
		if _, err := change(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func chooseChange(random *rand.Rand, c *Cluster, name string) (*Cluster, error) {
	site, node := c.Sites[random.IntN(len(c.Sites))], c.Nodes[random.IntN(len(c.Nodes))]
	switch random.IntN(10) {
	case 0:
		return c.AddSite(Site{Name: name, Region: site.Region, IsVoter: random.IntN(2) == 0}, []Node{{Name: name + "-0"}, {Name: name + "-1"}})
	case 1:
		return c.RemoveSite(site.Name)
	case 2:
		return c.SetVoterRole(site.Name, !site.IsVoter)
	case 3:
		return c.MoveVoterRole(site.Name, node.Site)
	case 4:
		return c.DrainNode(node.Name)
	case 5:
		return c.RemoveNode(node.Name)
	case 6:
		return c.SetCopiesPerSite(1 + random.IntN(3))
	}
	return c.AddNodes(site.Name, []Node{{Name: name}})
}

// checkStep checks that next relies only on what the nodes have completed in current.
func checkStep(t *testing.T, current, next *Cluster) {
	for _, node := range next.Nodes {
		if current.GetNode(node.ID) == nil && node.ID < current.GetNextNodeID() {
			t.Fatalf("node ID %d is reused", node.ID)
		}
	}
	for index := range current.RangeCount {
		rangeID := RangeID(index)
		for _, id := range next.GetVoters(rangeID) {
			if !slices.Contains(current.GetHolders(next.GetNode(id).Site, rangeID), id) {
				t.Fatalf("node %d votes on range %d before it has a copy", id, index)
			}
		}
		for _, site := range current.Sites {
			before, after := current.GetHolders(site.Name, rangeID), next.GetHolders(site.Name, rangeID)
			if len(after) > 0 && len(before) > 0 && !slices.Contains(before, after[0]) {
				t.Fatalf("holders of range %d change from %v to %v, whose primary has no copy", index, before, after)
			}
			for _, id := range before {
				if next.GetNode(id) == nil || !slices.Contains(after, id) && slices.Contains(current.GetVoters(rangeID), id) {
					t.Fatalf("node %d loses range %d while it is needed", id, index)
				}
			}
		}
	}
}

func TestRandomChangesTakeSafeSteps(t *testing.T) {
	random, current := rand.New(rand.NewPCG(1, 2)), buildUniformCluster(t, 32, 5, 3, 2)
	changeCount := 0
	for round := range 400 {
		origin := current
		target, err := chooseChange(random, current, fmt.Sprint("n", round))
		if err != nil {
			continue
		}
		changeCount++
		for stepCount := 0; ; stepCount++ {
			next, step, err := current.GetNextStep(target)
			if err != nil || stepCount > 8 {
				t.Fatalf("round %d, step %d: %v", round, stepCount, err)
			}
			if next == nil {
				break
			}
			checkStep(t, current, next)
			if current = requireCluster(t)(Decode(next.Encode())); step != StepRemove && random.IntN(10) == 0 {
				target = origin // The change is aborted.
			}
		}
		if len(current.ListGainingNodes(target))+len(target.ListGainingNodes(current)) != 0 || !slices.Equal(current.Nodes, target.Nodes) ||
			current.CopiesPerSite != target.CopiesPerSite {
			t.Fatalf("round %d ends at %s, expected %s", round, current.Encode(), target.Encode())
		}
	}
	if changeCount < 200 {
		t.Fatalf("only %d changes were valid", changeCount)
	}
}

func TestSiteHasTheVoterRoleOnlyWithItsVotes(t *testing.T) {
	check, origin := requireCluster(t), buildUniformCluster(t, 8, 3, 3, 1)
	target := check(origin.AddSite(Site{Name: "new", Region: "new", IsVoter: true}, []Node{{Name: "new-0"}}))
	copying, _, err := origin.GetNextStep(target)
	require.NoError(t, err)
	require.False(t, copying.FindSite("new").IsVoter)
	copying.FindSite("new").IsVoter = true // An earlier release may have left this state.
	require.Len(t, check(copying.SetVoterRole("new", true)).GetVoters(0), 4)
}
