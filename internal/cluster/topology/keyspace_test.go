package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// buildRegionalCluster has 8 ranges, the global voters s0 to s2, and a keyspace at s2 to s5.
func buildRegionalCluster(t *testing.T) *Cluster {
	return requireCluster(t)(buildUniformCluster(t, 8, 7, 3, 2).WithKeyspaces([]Keyspace{{Name: "india", Prefix: "in:", Sites: []string{"s2", "s3", "s4", "s5"}}}))
}

func listVoterSites(c *Cluster, rangeID RangeID) (sites []string) {
	for _, id := range c.GetVoters(rangeID) {
		sites = append(sites, c.GetNode(id).Site)
	}
	return sites
}

func TestKeyspaceHasOwnRangesAtItsSites(t *testing.T) {
	c := requireCluster(t)(Decode(buildRegionalCluster(t).Encode()))
	global, regional := c.LocateKey([]byte("in{7}")), c.LocateKey([]byte("in:{7}"))
	require.Equal(t, global+8, regional)
	require.Equal(t, []string{"s2", "s3", "s4"}, listVoterSites(c, regional))
	require.Equal(t, c.GetHolders("s5", global), c.GetHolders("s5", regional))
	require.Empty(t, c.GetHolders("s0", regional))
	require.Equal(t, []int{8, 16}, []int{c.CountCopies("s0"), c.CountCopies("s5")})

	view := c.SelectKeyspace(1)
	require.Equal(t, c.Encode(), view.Encode())
	require.Nil(t, view.FindSite("s0"))
	require.True(t, view.FindSite("s4").IsVoter)
	require.Len(t, view.Nodes, 8)
	require.Len(t, view.BuildSiteLayout().Sites, 4)
}

func TestInvalidKeyspacesAreRefused(t *testing.T) {
	c, sites := buildRegionalCluster(t), []string{"s0"}
	for expected, keyspace := range map[string]Keyspace{
		"used twice":            {Name: "global", Prefix: "a:", Sites: sites},
		"does not match":        {Name: "a b", Prefix: "a:", Sites: sites},
		"overlaps":              {Name: "a", Prefix: "i", Sites: sites},
		`prefix is ""`:          {Name: "a", Sites: sites},
		`prefix is "a*"`:        {Name: "a", Prefix: "a*", Sites: sites},
		`prefix is "\x00"`:      {Name: "a", Prefix: "\x00", Sites: sites},
		"is not in the cluster": {Name: "a", Prefix: "a:", Sites: []string{"s9"}},
		"listed twice":          {Name: "a", Prefix: "a:", Sites: []string{"s0", "s0"}},
		"has 0 voter sites":     {Name: "a", Prefix: "a:"},
		"ones of its sites":     {Name: "a", Prefix: "a:", Sites: sites, VoterSites: []string{"s1"}},
	} {
		_, err := c.WithKeyspaces([]Keyspace{c.Keyspaces[0], keyspace})
		require.ErrorContains(t, err, expected)
	}
	_, err := buildUniformCluster(t, SlotCount, 1, 1, 1).WithKeyspaces([]Keyspace{{Name: "a", Prefix: "a:", Sites: sites}})
	require.ErrorContains(t, err, "at most 0 with range_count 16384")
}

func TestKeyspaceChangeCopiesBeforeItSwitchesAndDrops(t *testing.T) {
	c := buildRegionalCluster(t)
	target := requireCluster(t)(c.ChangeKeyspace(1, []string{"s3", "s4", "s6"}, []string{"s3", "s4", "s6"}, false))
	require.Equal(t, c.GetSiteNodes("s6"), c.ListGainingNodes(target))
	for _, expected := range []struct {
		step          Step
		sites, voters []string
	}{
		{StepCopy, []string{"s2", "s3", "s4", "s5", "s6"}, []string{"s2", "s3", "s4"}},
		{StepSwitch, []string{"s2", "s3", "s4", "s5", "s6"}, []string{"s3", "s4", "s6"}},
		{StepDrop, []string{"s3", "s4", "s6"}, []string{"s3", "s4", "s6"}},
		{StepRemove, []string{"s3", "s4", "s6"}, []string{"s3", "s4", "s6"}},
	} {
		next, step, err := c.GetNextStep(target)
		require.NoError(t, err)
		require.Equal(t, []any{expected.step, expected.sites, expected.voters}, []any{step, next.Keyspaces[0].Sites, listVoterSites(next, 8)})
		require.Equal(t, step != StepRemove, next.Keyspaces[0].MayHaveCopies("s2"))
		c = next
	}
	require.Equal(t, target.GetID().Digest, c.GetID().Digest)
}

func TestRemovalsKeepTheVotersOfKeyspaceAmongItsSites(t *testing.T) {
	c := buildRegionalCluster(t)
	_, err := c.RemoveSite("s3")
	require.ErrorContains(t, err, `votes in keyspace "india"`)
	require.Equal(t, []string{"s2", "s3", "s4"}, requireCluster(t)(c.RemoveSite("s5")).Keyspaces[0].Sites)

	next := c
	for _, expected := range [][]string{{"s3", "s4", "s5"}, {"s4", "s5"}, {"s5"}} {
		next = requireCluster(t)(next.RemoveDestroyedNodes(next.GetSiteNodes(next.Keyspaces[0].Sites[0]), nil))
		require.Equal(t, expected, listVoterSites(next, 8))
		require.Equal(t, c.SelectKeyspace(1).BuildSiteLayout(), next.SelectKeyspace(1).GetLayoutWithDestroyedNodes())
	}
	_, err = next.RemoveDestroyedNodes(next.GetSiteNodes("s5"), nil)
	require.ErrorContains(t, err, `no site of keyspace "india" would remain`)
}

func TestKeyspaceIsAddedOnlyUnderTheReservationThatWasSearched(t *testing.T) {
	keyspace := Keyspace{Name: "europe", Prefix: "eu:", Sites: []string{"s0", "s1"}, VoterSites: []string{"s0"}}
	searched := requireCluster(t)(buildRegionalCluster(t).ReservePrefix(keyspace, "first"))
	_, err := searched.ReservePrefix(Keyspace{Name: "other", Prefix: "x", Sites: keyspace.Sites}, "other")
	require.ErrorContains(t, err, `prefix "eu:" is being created`)
	repeated := requireCluster(t)(requireCluster(t)(searched.CancelReservation()).ReservePrefix(keyspace, "second"))
	_, err = repeated.AddKeyspace(keyspace, searched, nil)
	require.ErrorContains(t, err, "has ended the reservation")

	enforced := requireCluster(t)(requireCluster(t)(searched.DrainNode("s0-1")).EnforceReservation(searched))
	added := requireCluster(t)(enforced.AddKeyspace(keyspace, searched, []string{"process"}))
	require.True(t, added.Reservation == nil && added.ExtendsKeyspaces(searched) && !searched.ExtendsKeyspaces(added))
	later := requireCluster(t)(added.DrainNode("s1-1"))
	require.Equal(t, searched.GetID().Rank, later.MinServingRank)
	require.Empty(t, later.Keyspaces[1].Founders, "the initial logs would have other voters")
}
