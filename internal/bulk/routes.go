package bulk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sort"
	"strings"
	"time"

	"leasekv/internal/changestream"
	"leasekv/internal/respclient"
	"leasekv/internal/security"
	"leasekv/internal/slotmap"
	"leasekv/internal/topology"
)

const (
	dialTimeout = 5 * time.Second
	// The routes are loaded again after a failure, and otherwise every maxRouteAge.
	minRouteAge         = 500 * time.Millisecond
	maxRouteAge         = 10 * time.Second
	queriedNodesPerSite = 3
)

// routeTable is the slot map of one site, as the node at sourceAddress reported it.
type routeTable struct {
	slotmap.Routes
	sourceAddress   string
	failedAddresses map[string]bool
}

// getAddress returns a holder of slot that has not failed, or else a node that forwards.
func (t *routeTable) getAddress(slot topology.Slot) string {
	if index := sort.Search(len(t.Intervals), func(index int) bool { return t.Intervals[index].FirstSlot > slot }); index > 0 {
		for _, address := range t.Intervals[index-1].Addresses {
			if !t.failedAddresses[address] {
				return address
			}
		}
	}
	return t.sourceAddress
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

// findRoutes returns the routes of options.Site if it serves, and otherwise those of the site that answers first.
func findRoutes(ctx context.Context, options changestream.Options) (*routeTable, error) {
	if site := options.Config.Cluster.FindSite(options.Site); site != nil {
		if routes, err := querySites(ctx, options, *site); err == nil && routes.CanServe {
			return routes, nil
		}
	}
	return querySites(ctx, options, options.Config.Cluster.Sites...)
}

// querySites returns the first answer of a node that serves, or else that of any node.
func querySites(ctx context.Context, options changestream.Options, sites ...topology.Site) (*routeTable, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	type queryResult struct {
		routes *routeTable
		err    error
	}
	cluster, results, queryCount := options.Config.Cluster, make(chan queryResult, len(sites)*queriedNodesPerSite), 0
	for _, site := range sites {
		nodes := cluster.GetSiteNodes(site.Name)
		for _, index := range rand.Perm(len(nodes))[:min(len(nodes), queriedNodesPerSite)] {
			queryCount++
			go func() {
				routes, err := queryRoutes(ctx, cluster.GetNode(nodes[index]).ClientAddress, options.Access)
				results <- queryResult{routes, err}
			}()
		}
	}
	var best queryResult
	for range queryCount {
		switch result := <-results; {
		case result.err == nil && result.routes.CanServe:
			return result.routes, nil
		case result.err == nil, best.routes == nil && isLoginRefusal(result.err):
			best = result
		case best == queryResult{}:
			best.err = fmt.Errorf("no node of the cluster answers: %w", result.err)
		}
	}
	return best.routes, best.err
}

func queryRoutes(ctx context.Context, address string, access security.ClientAccess) (*routeTable, error) {
	connection, err := respclient.Dial(ctx, address, access)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	table := &routeTable{sourceAddress: address, failedAddresses: make(map[string]bool)}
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
	refusal, _ := errors.AsType[respclient.ReplyError](err)
	return strings.HasPrefix(string(refusal), "WRONGPASS ")
}
