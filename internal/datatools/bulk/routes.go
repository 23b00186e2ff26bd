package bulk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/respclient"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

const (
	// A link with backlogLength unsent writes has a backlog.
	backlogLength = 64
	dialTimeout   = 5 * time.Second
	// The routes are loaded again after a failure, and otherwise every maxRouteAge.
	minRouteAge         = 500 * time.Millisecond
	maxRouteAge         = 10 * time.Second
	queriedNodesPerSite = 3
	// failureMemory is how long a node is avoided after its link has failed. The routes may still list it.
	failureMemory = 30 * time.Second
	// The writes go to several sites, because the memory of each node limits those that it has in flight.
	maxSiteCount = 8
	// maxAnswerSpread is how long after the first site's answer another is still used.
	maxAnswerSpread = time.Second
)

// routeTable is the slot map of one site, as the node at sourceAddress reported it.
type routeTable struct {
	slotmap.Routes
	sourceAddress string
}

// getAddress returns a holder of slot that has not failed, or else a node that forwards.
func (t *routeTable) getAddress(slot topology.Slot, hasFailed func(address string) bool) string {
	if index := sort.Search(len(t.Intervals), func(index int) bool { return t.Intervals[index].FirstSlot > slot }); index > 0 {
		for _, address := range t.Intervals[index-1].Addresses {
			if !hasFailed(address) {
				return address
			}
		}
	}
	return t.sourceAddress
}

// hasFailed requires the mutex.
func (w *Writer) hasFailed(address string) bool {
	failedAt, isFound := w.failureTimes[address]
	return isFound && time.Since(failedAt) < failureMemory
}

// selectLink keeps the writes of a range together at one site, unless that site has a backlog or a failure and another has none.
// It requires the mutex.
func (w *Writer) selectLink(slot topology.Slot) (id linkID) {
	rangeIndex := int(slot.GetRange(w.options.Config.Cluster.RangeCount))
	for offset := range len(w.routes) + 1 {
		id = linkID{w.routes[(rangeIndex/linksPerNode+offset)%len(w.routes)].getAddress(slot, w.hasFailed), rangeIndex % linksPerNode}
		if candidate := w.links[id]; !w.hasFailed(id.address) && (candidate == nil || len(candidate.queue)+len(candidate.sorted) < backlogLength) {
			break
		}
	}
	return id
}

func (w *Writer) maintainRoutes() {
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-time.After(minRouteAge):
		}
		select {
		case <-w.ctx.Done():
			return
		case <-w.routeRefresh:
		case <-time.After(maxRouteAge):
		}
		if routes, err := findRoutes(w.ctx, w.options); err == nil { // The links report a lasting failure.
			w.mutex.Lock()
			w.routes = routes
			w.mutex.Unlock()
		}
	}
}

// findRoutes returns the routes of options.Site if it serves, and otherwise those of the sites that answer first.
func findRoutes(ctx context.Context, options changestream.Options) ([]*routeTable, error) {
	if site := options.Config.Cluster.FindSite(options.Site); site != nil {
		if tables, err := querySites(ctx, options, *site); err == nil && tables[0].CanServe {
			return tables, nil
		}
	}
	return querySites(ctx, options, options.Config.Cluster.Sites...)
}

type queryResult struct {
	table *routeTable
	err   error
}

// querySites returns a table for each of the first maxSiteCount sites that serve, or else that of any node.
func querySites(ctx context.Context, options changestream.Options, sites ...topology.Site) (tables []*routeTable, _ error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var addresses []string
	for _, site := range sites {
		nodes := options.Config.Cluster.GetSiteNodes(site.Name)
		for _, index := range rand.Perm(len(nodes))[:min(len(nodes), queriedNodesPerSite)] {
			addresses = append(addresses, options.Config.Cluster.GetNode(nodes[index]).ClientAddress)
		}
	}
	results := make(chan queryResult, len(addresses))
	for _, address := range addresses {
		go func() {
			table, err := queryRoutes(ctx, address, options.Access)
			results <- queryResult{table, err}
		}()
	}
	var fallback queryResult
	for index := 0; index < len(addresses) && len(tables) < min(len(sites), maxSiteCount); index++ {
		switch result := <-results; {
		case result.err == nil && result.table.CanServe:
			if len(tables) == 0 {
				time.AfterFunc(maxAnswerSpread, cancel)
			}
			if !slices.ContainsFunc(tables, func(table *routeTable) bool { return table.Site == result.table.Site }) {
				tables = append(tables, result.table)
			}
		case result.err == nil, fallback.table == nil && isLoginRefusal(result.err):
			fallback = result
		case fallback == queryResult{}:
			fallback.err = fmt.Errorf("no node of the cluster answers: %w", result.err)
		}
	}
	if len(tables) == 0 {
		return []*routeTable{fallback.table}, fallback.err
	}
	slices.SortFunc(tables, func(left, right *routeTable) int { return strings.Compare(left.Site, right.Site) })
	return tables, nil
}

func queryRoutes(ctx context.Context, address string, access security.ClientAccess) (*routeTable, error) {
	connection, err := respclient.Dial(ctx, address, access)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	table := &routeTable{sourceAddress: address}
	reply, err := connection.RunCommand(ctx, "CLUSTER", "ROUTES")
	if err == nil {
		err = json.Unmarshal(reply.Data, &table.Routes)
	}
	if err != nil {
		return nil, fmt.Errorf("CLUSTER ROUTES at %s: %w", address, err)
	}
	return table, nil
}

func isLoginRefusal(err error) bool {
	refusal, _ := errors.AsType[protocol.Error](err)
	return strings.HasPrefix(string(refusal), "WRONGPASS ")
}
