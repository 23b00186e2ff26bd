package routing

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

// newKeyspaceRouter returns a Router that runs no probe. The sites are nearer in alphabetical order.
func newKeyspaceRouter(t *testing.T, options Options) *Router {
	router, _ := newUnconnectedRouter(routingtest.StartCluster(t, nil, "a-0", "b-0", "c-0", "d-0", "e-0"))
	router.options = options
	keyspaces := []slotmap.KeyspaceRoute{
		{Keyspace: topology.Keyspace{Name: "india", Prefix: "in:", Sites: []string{"a", "d", "e"}}},
		{Keyspace: topology.Keyspace{Name: "europe", Prefix: "eu:", Sites: []string{"c", "e"}, AllowsForwarding: true}},
	}
	for index, name := range []string{"a", "b", "c", "d", "e"} {
		router.recordAnswer(slotmap.Routes{Site: name, Keyspaces: keyspaces}, time.Duration(index+1)*time.Millisecond)
	}
	return router
}

// listTriedSites returns the site of each node that a request would try, if all failed.
func listTriedSites(router *Router, slot Slot) (names string) {
	var tried []*Node
	for next := router.selectNode(slot, nil); next != nil; next = router.selectNode(slot, tried) {
		tried, names = append(tried, next), names+next.site.name
	}
	return names
}

func TestKeysFallBackOnlyWithinTheirKeyspace(t *testing.T) {
	for _, c := range []struct {
		options            Options
		key, expectedSites string
	}{
		{Options{Site: "a", SiteCount: 3}, "card", "abc"},
		{Options{Site: "a", SiteCount: 3}, "in:card", "ade"},
		{Options{Site: "a", SiteCount: 3}, "eu:card", "ace"},
		{Options{Site: "a", SiteCount: 3, FallbackSites: []string{"b", "e"}}, "in:card", "ae"},
		{Options{Site: "b", SiteCount: 3}, "in:card", ""},
		{Options{Site: "b", SiteCount: 3, ReachesAllKeyspaces: true}, "in:card", "ade"},
	} {
		router := newKeyspaceRouter(t, c.options)
		slot, err := router.LocateKey([]byte(c.key))
		if c.expectedSites == "" {
			require.EqualError(t, err, "WRONGSITE keyspace 'india' is served only at a, d, e, and this is site b")
			continue
		}
		require.NoError(t, err)
		require.Equal(t, c.expectedSites, listTriedSites(router, slot), "%+v", c)
	}
}

func TestScanFallsBackOnlyToSitesWithSameKeyspaces(t *testing.T) {
	for _, c := range [][3]string{{"b", "*", "bc"}, {"a", "*", "ade"}, {"b", "eu:1*", "bce"}} {
		router := newKeyspaceRouter(t, Options{Site: c[0], SiteCount: 3})
		keyspace, err := router.LocateScan([][]byte{[]byte("SCAN"), []byte("0"), []byte("match"), []byte(c[1])})
		require.NoError(t, err)
		require.Equal(t, c[2], listTriedSites(router, NewSlot(keyspace, 0)), "%q", c)
	}
}

func TestNodeWithoutGlobalVotersStaysFirstForItsKeyspace(t *testing.T) {
	router := newKeyspaceRouter(t, Options{Site: "a", SiteCount: 3})
	india := router.keyspaces.Load().cluster.Keyspaces[0]
	for canServeGlobal, expectedSites := range map[bool][2]string{false: {"bca", "ade"}, true: {"abc", "dea"}} {
		router.sitesByName["a"].getHolders(0)[0].setDownMask(computeDownMask(slotmap.Routes{
			Site: "a", CanServe: canServeGlobal, Keyspaces: []slotmap.KeyspaceRoute{{Keyspace: india, CanServe: !canServeGlobal}},
		}), errCannotServe)
		require.Equal(t, expectedSites, [2]string{listTriedSites(router, NewSlot(0, 0)), listTriedSites(router, NewSlot(1, 0))})
	}
}

func TestRegionalWriteWaitsForNoGlobalReply(t *testing.T) {
	globalWrites, release := make(chan struct{}, maxWriteLinkCount), make(chan struct{})
	var writeCount atomic.Int64
	cluster := routingtest.StartCluster(t, func(routingtest.Request) string {
		if writeCount.Add(1) <= maxWriteLinkCount {
			globalWrites <- struct{}{}
			<-release
		}
		return "+OK\r\n"
	}, "a-0")
	writer := startWriter(t, cluster, time.Minute)
	defer close(release)
	writer.router.recordAnswer(slotmap.Routes{Site: "a", Keyspaces: []slotmap.KeyspaceRoute{
		{Keyspace: topology.Keyspace{Name: "india", Prefix: "in:", Sites: []string{"a"}}},
	}}, time.Millisecond)
	for range maxWriteLinkCount {
		startWrite(writer, ResendNever, Write{})
		<-globalWrites
	}
	require.NoError(t, <-startWrite(writer, ResendNever, Write{Slot: NewSlot(1, 0)}).done)
}
