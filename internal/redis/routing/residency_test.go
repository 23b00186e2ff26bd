package routing

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

const replyClusterDown = "-CLUSTERDOWN no majority\r\n"

func TestRetriesEndWhenHomeSiteLeavesKeyspace(t *testing.T) {
	var requestCount atomic.Int64
	cluster := routingtest.StartCluster(t, func(routingtest.Request) string {
		requestCount.Add(1)
		return replyClusterDown
	}, "a-0", "b-0", "c-0")
	cluster.SetKeyspace(1, "a", "b", "c")
	reader, writer := startReader(t, cluster), startWriter(t, cluster, time.Minute)
	read, readResults := newRead("GET eu:card")
	read.Slot = NewSlot(1, 0)
	reader.StartRead(read)
	write := startWrite(writer, ResendNever, Write{Slot: read.Slot, Deadline: read.Deadline})
	require.Eventually(t, func() bool { return requestCount.Load() > 6 }, time.Minute, time.Millisecond)
	cluster.SetKeyspace(2, "b", "c")
	for _, err := range []error{(<-readResults).err, <-write.done} {
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorContains(t, err, "WRONGSITE keyspace 'eu' is served only at b, c, and this is site a")
	}
}

// The requests start while the nodes have an old configuration, in which their key is global.
func TestRequestLeavesHomeSiteOnlyWithConfirmedRoutes(t *testing.T) {
	var homeRequestCount atomic.Int64
	cluster := routingtest.StartCluster(t, func(request routingtest.Request) string {
		assert.NotEqual(t, "b", request.Node.Site, "%q has left its keyspace", request.Arguments)
		if request.Node.Site == "a" {
			homeRequestCount.Add(1)
			return replyClusterDown
		}
		return replyWithNodeName(request)
	}, "a-0", "b-0", "c-0")
	cluster.EditRoutes.Store(new(func(routes *slotmap.Routes) { routes.IsConfirmed = new(false) }))
	readResults, write := startRead(startReader(t, cluster), "GET eu:card"), startWrite(startWriter(t, cluster, time.Minute), ResendNever, Write{})
	require.Eventually(t, func() bool { return homeRequestCount.Load() > 6 || t.Failed() }, time.Minute, time.Millisecond)
	cluster.SetKeyspace(1, "a", "c")
	require.Equal(t, readResult{replies: "+c-0\r\n"}, <-readResults)
	require.NoError(t, <-write.done)
	require.Equal(t, "+c-0\r\n", write.reply)
}

func TestConfirmationOfRoutes(t *testing.T) {
	isConfirmed := new(true)
	for name, c := range map[string]struct {
		homeSite      string
		answer        slotmap.Routes
		answerAge     time.Duration
		expectedSites string
	}{
		"node that serves":             {"a", slotmap.Routes{Site: "c", CanServe: true, IsConfirmed: isConfirmed}, -time.Hour, "abc"},
		"node of release ef148fdb":     {"a", slotmap.Routes{Site: "c", CanServe: true}, -time.Hour, "abc"},
		"such a node without leases":   {"a", slotmap.Routes{Site: "c"}, -time.Hour, "a"},
		"partitioned node":             {"a", slotmap.Routes{Site: "c", IsConfirmed: isConfirmed}, -time.Hour, "ac"},
		"old answer":                   {"a", slotmap.Routes{Site: "c", CanServe: true}, confirmationLifetime, "a"},
		"measured home, old answer":    {"", slotmap.Routes{Site: "c", CanServe: true}, confirmationLifetime, "c"},
		"measured home, not confirmed": {"", slotmap.Routes{Site: "c", CanServe: true, IsConfirmed: new(false)}, -time.Hour, ""},
	} {
		router, _ := newUnconnectedRouter(routingtest.StartCluster(t, nil, "a-0", "b-0", "c-0"))
		router.options.Site = c.homeSite
		router.recordAnswer(c.answer, c.answerAge) // A negative age keeps a stall of the test from ending the confirmation.
		sites := ""
		for _, site := range []string{"a", "b", "c"} {
			target := router.sitesByName[site].getHolders(0)[0]
			if require.NoError(t, router.CheckTarget(KeylessSlot, target, 0)); router.CheckTarget(0, target, 0) == nil {
				sites += site
			}
		}
		require.Equal(t, c.expectedSites, sites, name)
	}
}
