package topology

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildReplacedCluster has the voter sites s0 to s3, the standbys s4 and s5, and the site s6. s4 has replaced s0.
func buildReplacedCluster(t *testing.T) (original, replaced *Cluster) {
	original = requireCluster(t)(buildUniformCluster(t, 4, 7, 4, 1).SetStandbys([]string{"s4", "s5"}))
	return original, requireCluster(t)(original.MoveVoterRoleAutomatically("s0", "s4"))
}

// describeRoles has one word for each site: v for a voter, s for a standby, or the site that it replaces.
func describeRoles(c *Cluster) string {
	var words []string
	for _, site := range c.Sites {
		words = append(words, []string{site.ReplacedSite, "v", "s", "-"}[slices.Index([]bool{site.ReplacedSite != "", site.IsVoter, site.IsStandby, true}, true)])
	}
	return strings.Join(words, " ")
}

func TestChangesDuringAReplacement(t *testing.T) {
	_, c := buildReplacedCluster(t)
	build := requireCluster(t)
	for _, test := range []struct {
		target   *Cluster
		expected string
	}{
		{build(c.MoveVoterRole("s4", "s0")), "v v v v s s -"},
		{build(c.SetVoterRole("s0", true)), "v v v v s s -"},
		{build(c.SetVoterRole("s0", false)), "- v v v s s -"},
		{build(c.SetVoterRole("s5", true)), "- v v v s0 v -"},
		{build(c.SetVoterRole("s4", true)), "- v v v v s -"},
		{build(c.SetVoterRole("s4", false)), "- v v v s s -"},
		{build(c.MoveVoterRole("s4", "s6")), "- v v v s s v"},
		{build(c.RemoveSite("s4")), "- v v v s -"},
		{build(c.MoveVoterRole("s0", "s4")), "- v v v v s -"},
		{build(c.MoveVoterRole("s0", "s6")), "- v v v s s v"},
		{build(c.RemoveSite("s0")), "v v v v s -"},
		{build(c.SetStandbys([]string{"s0"})), "s v v v v - -"},
		{build(c.SetStandbys(SelectStandbySites(c.Sites, c.Nodes))), "- v v v s0 s s"},
		{build(c.RemoveDestroyedNodes([]NodeID{1, 2}, nil)), "v v v v -"},
		{build(c.MoveVoterRoleAutomatically("s4", "s5")), "- v v v s s0 -"},
		{build(c.MoveVoterRoleAutomatically("s1", "s0")), "v - v v s1 s -"},
	} {
		current := c
		for next := c; next != nil; {
			var err error
			current = next
			next, _, err = current.GetNextStep(test.target)
			require.NoError(t, err)
		}
		require.Equal(t, test.expected, describeRoles(current))
	}
}

func TestInvalidStandbysAreRefused(t *testing.T) {
	_, c := buildReplacedCluster(t)
	for expected, names := range map[string][]string{"not in the cluster": {"x"}, "is a voter site": {"s1"}, "only one of them": {"s0", "s4"}} {
		_, err := c.SetStandbys(names)
		require.ErrorContains(t, err, expected)
	}
	_, err := c.MoveVoterRoleAutomatically("s1", "s6")
	require.ErrorContains(t, err, "neither a standby nor replaced")
	for expected, site := range map[string]Site{"both voter": {IsVoter: true, IsStandby: true}, `replaces "s0"`: {IsVoter: true, IsStandby: true, ReplacedSite: "s0"}} {
		site.Name = "s6"
		_, err = NewCluster(4, 1, append(slices.Clone(c.Sites[:6]), site), c.Nodes)
		require.ErrorContains(t, err, expected)
	}
}

func TestAutomaticMovesKeepTheOriginalFileUsable(t *testing.T) {
	original, c := buildReplacedCluster(t)
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		if from, to := c.Sites[random.IntN(6)], c.Sites[random.IntN(6)]; from.IsVoter && !to.IsVoter {
			next := requireCluster(t)(c.MoveVoterRoleAutomatically(from.Name, to.Name))
			require.True(t, next.IsNewerThan(c))
			c = requireCluster(t)(Decode(next.Encode()))
			require.Equal(t, original.ListCandidateVoters(0), c.ListFormerAndCurrentVoters(0))
		}
	}
	require.True(t, original.StampAfter(original, time.Unix(1, 0)).IsNewerThan(c), "a change that has missed the moves")

	edited := requireCluster(t)(original.AdoptAddresses([]Node{{ID: 1, Name: "s0-0", PeerAddress: "new:1"}}, original.Version))
	moved := requireCluster(t)(c.ApplyMove(edited, 1))
	require.Equal(t, "new:1", moved.GetNode(1).PeerAddress)
	require.Same(t, moved, requireCluster(t)(moved.ApplyMove(original, 1)))
}

func TestDefaultStandbysAvoidTheVotersRegions(t *testing.T) {
	var sites []Site
	for index, name := range strings.Fields("a0 a1 b0 b1 c0 a2 b2 c1 d0 d1 e0") {
		sites = append(sites, Site{Name: name, Region: name[:1], IsVoter: index < 5})
	}
	require.Equal(t, []string{"d0", "e0", "c1", "a2"}, SelectStandbySites(sites, nil))
	require.Equal(t, []string{"a2"}, SelectStandbySites(sites[:6], nil))
	require.Empty(t, SelectStandbySites(sites[3:], nil), "two voters cannot replace one")
	var nodes []Node
	for _, site := range sites[:7] {
		nodes = append(nodes, Node{Site: site.Name})
	}
	require.Equal(t, []string{"a2", "b2", "d0", "e0"}, SelectStandbySites(sites, nodes), "the larger sites come first")
}
