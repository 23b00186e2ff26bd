package routing

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

// connectRouter returns a Router whose home site is a, and which knows every site.
func connectRouter(t testing.TB, cluster *routingtest.Cluster) *Router {
	router, err := Connect(t.Context(), Options{Cluster: cluster.Topology, Site: "a", GetProbeIdentity: func() Identity { return Identity{} }})
	require.NoError(t, err)
	t.Cleanup(router.Close)
	router.WaitForSurvey(t.Context())
	return router
}

func TestOneAddressYieldsEverySite(t *testing.T) {
	for isEarlierRelease, expectedCount := range map[bool]int{false: 3, true: 1} {
		cluster := routingtest.StartCluster(t, nil, "a-0", "a-1", "b-0", "c-0", "d-0")
		cluster.Nodes["a-1"].IsEarlierRelease.Store(isEarlierRelease)
		router, err := Connect(t.Context(), Options{
			Addresses: []string{cluster.Nodes["a-1"].GetAddress()}, Site: "a", GetProbeIdentity: func() Identity { return Identity{} },
		})
		require.NoError(t, err)
		router.WaitForSurvey(t.Context())
		require.Len(t, router.getSites(), expectedCount)
		require.Len(t, router.getSites()[0].getHolders(0), 2)
		router.Close()
	}
}

func TestConnectNamesCause(t *testing.T) {
	cluster := routingtest.StartCluster(t, nil, "a-0", "b-0")
	connect := func(site, password string) error {
		_, err := Connect(t.Context(), Options{
			Addresses: []string{cluster.Nodes["a-0"].GetAddress(), cluster.Nodes["b-0"].GetAddress()}, Site: site,
			GetProbeIdentity: func() Identity { return Identity{UserName: "app", Password: password} },
		})
		return err
	}
	require.NoError(t, cluster.Nodes["a-0"].Listener.Close())
	require.ErrorContains(t, connect("", "wrong"), `log in as user "app": WRONGPASS`)
	require.ErrorContains(t, connect("c", "password"), `site "c"`)
	require.NoError(t, cluster.Nodes["b-0"].Listener.Close())
	require.ErrorContains(t, connect("", "password"), "no node of the cluster answers")
}

// newUnconnectedRouter returns a Router that runs no probe, and a function that gives a site a round trip in milliseconds.
func newUnconnectedRouter(cluster *routingtest.Cluster) (*Router, func(site string, milliseconds time.Duration)) {
	router := &Router{options: Options{SiteCount: 2, Logger: slog.New(slog.DiscardHandler)}, hasRoutes: make(chan struct{}), sitesByName: make(map[string]*site)}
	router.hasConfirmation = make(chan struct{})
	router.addSites(cluster.Topology)
	return router, func(site string, milliseconds time.Duration) {
		router.recordAnswer(slotmap.Routes{Site: site}, milliseconds*time.Millisecond)
	}
}

func TestHomeSiteChangesOnlyForAMuchNearerOne(t *testing.T) {
	router, recordRoundTrip := newUnconnectedRouter(routingtest.StartCluster(t, nil, "a-0", "b-0", "c-0"))
	recordRoundTrip("c", 30)
	recordRoundTrip("b", 20)
	require.Equal(t, "c", router.getSites()[0].name)
	recordRoundTrip("a", 1)
	recordRoundTrip("a", 500)
	require.Equal(t, []*site{router.sitesByName["a"], router.sitesByName["b"]}, router.getSites())
}

func TestNodeOrder(t *testing.T) {
	cluster := routingtest.StartCluster(t, nil, "a-0", "a-1", "a-2", "b-0")
	router, recordRoundTrip := newUnconnectedRouter(cluster)
	recordRoundTrip("a", 1)
	recordRoundTrip("b", 20)
	requireOrder := func(names ...string) {
		var tried []*Node
		for _, name := range names {
			tried = append(tried, router.selectNode(0, tried))
			require.Equal(t, cluster.Nodes[name].GetAddress(), tried[len(tried)-1].address, name)
		}
		require.Nil(t, router.selectNode(0, tried))
	}
	requireOrder("a-0", "a-1", "b-0", "a-2")
	primary := router.selectNode(0, nil)
	primary.lateSince.Store(1)
	requireOrder("a-1", "a-0", "b-0", "a-2")
	primary.SetFailure(ErrNodeDown)
	requireOrder("a-1", "b-0", "a-2", "a-0")
}

func TestSiteOfTheFirstAddressIsHomeUnlessAnotherIsMuchNearer(t *testing.T) {
	router, recordRoundTrip := newUnconnectedRouter(routingtest.StartCluster(t, nil, "a-0", "b-0"))
	recordRoundTrip("a", 1)
	router.firstAddressSite.Store(new("b"))
	recordRoundTrip("b", 30)
	require.Equal(t, "a", router.getSites()[0].name)
	recordRoundTrip("b", 2)
	require.Equal(t, "b", router.getSites()[0].name)
}
