package topology

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildMembers returns one site per element of nodeCounts. The first voterSiteCount of them vote.
func buildMembers(nodeCounts []int, voterSiteCount, regionCount int) (sites []Site, nodes []Node) {
	for siteIndex, nodeCount := range nodeCounts {
		name := fmt.Sprintf("site%d", siteIndex)
		region := fmt.Sprintf("region%d", siteIndex*regionCount/voterSiteCount)
		sites = append(sites, Site{Name: name, Region: region, IsVoter: siteIndex < voterSiteCount})
		for index := range nodeCount {
			nodes = append(nodes, Node{ID: NodeID(len(nodes) + 1), Name: fmt.Sprintf("%s-%d", name, index), Site: name})
		}
	}
	return sites, nodes
}

func buildCluster(t testing.TB, rangeCount, copiesPerSite int, nodeCounts []int, voterSiteCount, regionCount int) *Cluster {
	t.Helper()
	sites, nodes := buildMembers(nodeCounts, voterSiteCount, regionCount)
	cluster, err := NewCluster(rangeCount, copiesPerSite, sites, nodes)
	require.NoError(t, err)
	return cluster
}

func TestRandomPlacementsAreBalancedAndSpread(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		nodeCounts := make([]int, 1+random.IntN(12))
		for index := range nodeCounts {
			nodeCounts[index] = 1 + random.IntN(7)
		}
		voterSiteCount, regionCount := 1+random.IntN(len(nodeCounts)), 1+random.IntN(6)
		cluster := buildCluster(t, 8<<random.IntN(5), 1+random.IntN(2), nodeCounts, voterSiteCount, regionCount)
		checkHolders(t, cluster)
		checkVoters(t, cluster, voterSiteCount)
	}
}

func checkHolders(t *testing.T, cluster *Cluster) {
	t.Helper()
	for _, site := range cluster.Sites {
		nodeCount := len(cluster.GetSiteNodes(site.Name))
		primaryCounts := make(map[NodeID]int)
		for rangeID := range RangeID(cluster.RangeCount) {
			holders := cluster.GetHolders(site.Name, rangeID)
			if expected := min(cluster.CopiesPerSite, nodeCount); len(holders) != expected {
				t.Fatalf("range %d at %s has holders %v, expected %d", rangeID, site.Name, holders, expected)
			}
			primaryCounts[holders[0]]++
		}
		counts := slices.Collect(maps.Values(primaryCounts))
		if len(counts) != nodeCount || slices.Max(counts)-slices.Min(counts) > 1 {
			t.Fatalf("%s with %d nodes has primary counts %v", site.Name, nodeCount, primaryCounts)
		}
	}
}

func checkVoters(t *testing.T, cluster *Cluster, voterSiteCount int) {
	t.Helper()
	voterCount := min(voterSiteCount, MaxVoterCount)
	capacityWithoutMajority, siteCounts := 0, make(map[string]int)
	for _, site := range cluster.Sites[:voterSiteCount] {
		if siteCounts[site.Region]++; siteCounts[site.Region] <= voterCount/2 {
			capacityWithoutMajority++
		}
	}
	for rangeID := range RangeID(cluster.RangeCount) {
		voters := cluster.GetVoters(rangeID)
		if len(voters) != voterCount || !slices.IsSorted(voters) {
			t.Fatalf("range %d has voters %v, expected %d sorted IDs", rangeID, voters, voterCount)
		}
		regionCounts := make(map[string]int)
		for _, id := range voters {
			site := cluster.FindSite(cluster.GetNode(id).Site)
			if !site.IsVoter || cluster.GetHolders(site.Name, rangeID)[0] != id {
				t.Fatalf("voter %d of range %d is not the primary holder at a voter site", id, rangeID)
			}
			if regionCounts[site.Region]++; regionCounts[site.Region] > voterCount/2 && capacityWithoutMajority >= voterCount {
				t.Fatalf("range %d has a majority of its voters %v in %s", rangeID, voters, site.Region)
			}
		}
	}
}

func TestFullSizeClusterHasFewPeersPerNodeAndSpreadsVoters(t *testing.T) {
	const siteCount, voterSiteCount = 40, 12
	cluster := buildCluster(t, 4096, 1, slices.Repeat([]int{25}, siteCount), voterSiteCount, 6)
	peers, voteCounts := make(map[NodeID]map[NodeID]bool), make(map[NodeID]int)
	for rangeID := range RangeID(cluster.RangeCount) {
		for _, voter := range cluster.GetVoters(rangeID) {
			if voteCounts[voter]++; peers[voter] == nil {
				peers[voter] = make(map[NodeID]bool)
			}
			for _, site := range cluster.Sites {
				peers[voter][cluster.GetHolders(site.Name, rangeID)[0]] = true
			}
		}
	}
	for voter, holders := range peers {
		if len(holders) > siteCount {
			t.Fatalf("voter %d serves %d holders, expected at most %d", voter, len(holders), siteCount)
		}
	}
	counts := slices.Collect(maps.Values(voteCounts))
	if len(counts) != voterSiteCount*25 || slices.Max(counts) > slices.Min(counts)*3/2 {
		t.Errorf("%d nodes vote on %d to %d ranges each", len(counts), slices.Min(counts), slices.Max(counts))
	}
	if size := len(cluster.Encode()); size > 200_000 {
		t.Errorf("the encoding has %d bytes", size)
	}
	if count := testing.AllocsPerRun(10, func() { cluster.GetHolders("site7", 999); cluster.GetVoters(999) }); count != 0 {
		t.Errorf("lookups allocate %v times", count)
	}
}

func TestDecodeRefusesInvalidClusters(t *testing.T) {
	encoded := string(buildCluster(t, 8, 1, []int{2, 1}, 1, 1).Encode())
	for _, test := range []struct{ old, new, expectedError string }{
		{"\x01", "\x02", "format version is 2"},
		{`"range_count":8`, `"range_count":6`, "range_count is 6"},
		{`"voter":true`, `"voter":false`, "voter = true"},
		{`"id":2`, `"id":1`, "both have id 1"},
		{`"name":"site0-1"`, `"name":"../x"`, `node name "../x"`},
		{`"site":"site1"`, `"site":"site9"`, `unknown site "site9"`},
		{`"first_range":4`, `"first_range":8`, "first_range is 8"},
		{`"nodes":[3]`, `"nodes":[1]`, "holders [1]"},
		{`"sites":["site0"]`, `"sites":["site1"]`, "distinct voter sites"},
	} {
		_, err := Decode([]byte(strings.Replace(encoded, test.old, test.new, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("with %s: error is %v, expected %q", test.new, err, test.expectedError)
		}
	}
}

func FuzzDecode(f *testing.F) {
	seed := buildCluster(f, 16, 2, []int{2, 1, 3, 1, 1, 2}, 6, 3)
	if decoded, err := Decode(seed.Encode()); err != nil || !slices.Equal(decoded.GetVoters(9), seed.GetVoters(9)) {
		f.Fatalf("decoding changed the cluster: %v", err)
	}
	f.Add(seed.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		cluster, err := Decode(data)
		if err != nil {
			return
		}
		if decoded, err := Decode(cluster.Encode()); err != nil || !bytes.Equal(decoded.Encode(), cluster.Encode()) {
			t.Fatalf("a second decoding changed the cluster: %v", err)
		}
	})
}

func TestHashSlotMatchesRedis(t *testing.T) {
	for key, expected := range map[string]Slot{"123456789": 0x31C3, "foo": 12182, "a{foo}b{c}": 12182, "": 0} {
		if slot := HashSlot([]byte(key)); slot != expected {
			t.Errorf("slot of %q is %d, expected %d", key, slot, expected)
		}
	}
}
