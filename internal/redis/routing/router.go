package routing

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// defaultSiteCount is the home site and two fallback sites.
const defaultSiteCount = 3

// Options configure a Router. They need Cluster or Addresses.
type Options struct {
	// Cluster gives the first routes. The nodes supply later ones.
	Cluster *topology.Cluster
	// Addresses are client ports of any nodes.
	Addresses []string
	// Site is the home site, which gets each request first. The default is the nearest one.
	Site string
	// SiteCount is the number of sites in use: the home site and the nearest others. The default is 3.
	SiteCount int
	// GetTLSConfig is called for each connection. It is nil for a cluster without TLS.
	GetTLSConfig func() (*tls.Config, error)
	// GetProbeIdentity is called for each connection on which the Router asks for health and routes.
	GetProbeIdentity func() Identity
}

// Router selects nodes. It is safe for concurrent use.
type Router struct {
	options    Options
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// rankedSites starts with the home site. It is nil until hasRoutes is closed.
	rankedSites atomic.Pointer[[]*site]
	hasRoutes   chan struct{}
	// hasSurvey is closed once every site was asked. surveyErr then has the most specific failure.
	hasSurvey chan struct{}
	surveyErr error
	cluster   atomic.Pointer[topology.Cluster]

	mutex       sync.Mutex
	sitesByName map[string]*site
}

// Connect returns a Router once a node has answered. ctx limits only the call.
func Connect(ctx context.Context, options Options) (*Router, error) {
	if options.Cluster != nil && options.Site != "" && options.Cluster.FindSite(options.Site) == nil {
		return nil, fmt.Errorf("site %q is not in the configuration, expected a name such as %q", options.Site, options.Cluster.Sites[0].Name)
	}
	options.SiteCount = cmp.Or(options.SiteCount, defaultSiteCount)
	r := &Router{options: options, hasRoutes: make(chan struct{}), hasSurvey: make(chan struct{}), sitesByName: make(map[string]*site)}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	if options.Cluster != nil {
		r.addSites(options.Cluster)
	}
	r.goroutines.Go(r.repeatSurveys)
	var err error
	select {
	case <-r.hasRoutes:
	case <-r.hasSurvey:
		err = r.surveyErr
	case <-ctx.Done():
		err = fmt.Errorf("no node of the cluster answers: %w", context.Cause(ctx))
	}
	if r.rankedSites.Load() == nil {
		r.Close()
		return nil, err
	}
	r.goroutines.Go(r.monitorNodes)
	return r, nil
}

// WaitForSurvey returns once each site has answered or failed, or ctx has ended.
func (r *Router) WaitForSurvey(ctx context.Context) {
	select {
	case <-r.hasSurvey:
	case <-ctx.Done():
	}
}

// GetCluster returns the last membership that a node has reported, or nil.
func (r *Router) GetCluster() *topology.Cluster { return r.cluster.Load() }

// GetFirstSlot returns the first slot of the interval that has the same holders as slot in the home site.
func (r *Router) GetFirstSlot(slot topology.Slot) topology.Slot {
	table := r.getSites()[0].table.Load()
	return table.firstSlots[table.findInterval(slot)]
}

// Close follows that of the Router's Readers and Writers.
func (r *Router) Close() {
	r.cancel()
	r.goroutines.Wait()
}

func (r *Router) getSites() []*site { return *r.rankedSites.Load() }

// selectNode returns the best node for slot that is not in tried, or nil. The order is: the holders of each site, one
// node of the home site that forwards, and last the holders that are down.
func (r *Router) selectNode(slot topology.Slot, tried []*node) *node {
	sites := r.getSites()
	for _, s := range sites {
		if selected := selectResponsiveNode(s.getHolders(slot), tried); selected != nil {
			return selected
		}
	}
	if !slices.ContainsFunc(tried, func(n *node) bool { return !slices.Contains(n.site.getHolders(slot), n) }) {
		nodes := sites[0].table.Load().nodes
		if selected := cmp.Or(selectResponsiveNode(nodes[int(slot)%len(nodes):], tried), selectResponsiveNode(nodes, tried)); selected != nil {
			return selected
		}
	}
	for _, s := range sites {
		for _, holder := range s.getHolders(slot) {
			if !slices.Contains(tried, holder) {
				return holder
			}
		}
	}
	return nil
}

// selectResponsiveNode returns the first usable one of nodes that is not late, or else the one that became late last.
func selectResponsiveNode(nodes, tried []*node) (selected *node) {
	for _, n := range nodes {
		switch lateSince := n.lateSince.Load(); {
		case n.isDown.Load() || slices.Contains(tried, n):
		case lateSince == 0:
			return n
		case selected == nil || lateSince > selected.lateSince.Load():
			selected = n
		}
	}
	return selected
}
