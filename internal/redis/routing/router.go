package routing

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// FallbackSites, if not nil, replaces SiteCount and the nearest other sites.
	FallbackSites []string
	// ReachesAllKeyspaces sends the keys of a keyspace that the home site does not serve to that keyspace's sites, instead of
	// refusing them. It is for tools that only write: a read would bring values to the home site.
	ReachesAllKeyspaces bool
	// TLSConfig is nil for a cluster without TLS. Each connection passes it to security.RefreshTLSConfig.
	TLSConfig *tls.Config
	// GetProbeIdentity is called for each connection on which the Router asks for health and routes.
	// If it is nil, the Router uses the identities of the requests that nodes have accepted. That needs Cluster.
	GetProbeIdentity func() Identity
	// HedgeDelay, if not zero, replaces the delay that follows the measured latency.
	HedgeDelay time.Duration
	// FallbackDelay is how much later than a hedge a read goes to a node that is no holder in its site. The default is 100 ms.
	FallbackDelay time.Duration
	// ProbeTimeout, beyond two round trips, marks a node as down. The default is 250 ms.
	ProbeTimeout time.Duration
	// DialTimeout limits a TCP handshake. The default is 2 s.
	DialTimeout time.Duration
	// SilenceMargin is how long a reply may take beyond its node's timeout, before its connection is closed. The default is 1 s.
	SilenceMargin time.Duration
	// Logger, if not nil, gets each change of a node's health.
	Logger *slog.Logger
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
	// keyspaces is nil without regional keyspaces.
	keyspaces atomic.Pointer[keyspaceTable]
	// firstConfirmedAt is the instant at which hasConfirmation was closed. Until confirmedUntil, keyspaces counts as current for every site.
	firstConfirmedAt, confirmedUntil atomic.Int64
	hasConfirmation                  chan struct{}
	// hasSurvey is closed once every site was asked. surveyErr then has the most specific failure.
	hasSurvey         chan struct{}
	surveyErr         error
	cluster           atomic.Pointer[topology.Cluster]
	identities        identityList
	urgentKeyPatterns atomic.Pointer[[]string]
	// firstAddressSite names the site of Options.Addresses[0], once that has answered.
	firstAddressSite atomic.Pointer[string]
	// usesUnmeasuredSites ranks the sites that have never answered last, instead of omitting them.
	usesUnmeasuredSites bool

	mutex       sync.Mutex
	sitesByName map[string]*site
	// nextKeyspaces has the newest known keyspaces, without their sites.
	nextKeyspaces keyspaceTable
}

func newRouter(options Options, usesUnmeasuredSites bool) (*Router, error) {
	if options.Cluster != nil && options.Site != "" && options.Cluster.FindSite(options.Site) == nil {
		return nil, fmt.Errorf("site %q is not in the configuration, expected a name such as %q", options.Site, options.Cluster.Sites[0].Name)
	}
	options.SiteCount = cmp.Or(options.SiteCount, defaultSiteCount)
	if options.FallbackSites != nil {
		options.SiteCount = 1 + len(options.FallbackSites)
	}
	options.FallbackDelay, options.ProbeTimeout = cmp.Or(options.FallbackDelay, defaultFallbackDelay), cmp.Or(options.ProbeTimeout, defaultProbeTimeout)
	options.DialTimeout, options.SilenceMargin = cmp.Or(options.DialTimeout, defaultDialTimeout), cmp.Or(options.SilenceMargin, defaultSilenceMargin)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	r := &Router{options: options, usesUnmeasuredSites: usesUnmeasuredSites, hasRoutes: make(chan struct{}), hasSurvey: make(chan struct{}), sitesByName: make(map[string]*site)}
	r.hasConfirmation = make(chan struct{})
	r.ctx, r.cancel = context.WithCancel(context.Background())
	if options.Cluster != nil {
		r.adoptKeyspaces(options.Cluster.Keyspaces, 0)
		r.addSites(options.Cluster)
	}
	r.goroutines.Go(r.repeatSurveys)
	return r, nil
}

// GetDialTimeout returns Options.DialTimeout, or its default.
func (r *Router) GetDialTimeout() time.Duration { return r.options.DialTimeout }

// StartRouter returns a Router at once, even if no node is running. It needs options.Cluster and options.Site.
func StartRouter(options Options) (*Router, error) {
	for _, name := range append([]string{options.Site}, options.FallbackSites...) {
		if len(options.Cluster.HolderIntervals[name]) == 0 {
			return nil, fmt.Errorf("site %q is not in the cluster, expected a name such as %q", name, options.Cluster.Sites[0].Name)
		}
	}
	r, err := newRouter(options, true)
	if err == nil {
		r.goroutines.Go(r.monitorNodes)
	}
	return r, err
}

// Connect returns a Router once a node has answered. ctx limits only the call.
func Connect(ctx context.Context, options Options) (*Router, error) {
	r, err := newRouter(options, false)
	if err != nil {
		return nil, err
	}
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
	r.WaitForConfirmation(ctx)
	return r, nil
}

// WaitForSurvey returns once each site has answered or failed, or ctx has ended.
func (r *Router) WaitForSurvey(ctx context.Context) {
	select {
	case <-r.hasSurvey:
	case <-ctx.Done():
	}
}

// GetContext returns a context that Close cancels.
func (r *Router) GetContext() context.Context { return r.ctx }

// GetCluster returns the last membership that a node has reported, or nil.
func (r *Router) GetCluster() *topology.Cluster { return r.cluster.Load() }

// GetFirstSlot returns the first slot of the interval that has the same holders as slot in the home site.
func (r *Router) GetFirstSlot(slot Slot) Slot {
	table := r.getSites()[0].table.Load()
	return NewSlot(slot.GetKeyspace(), table.firstSlots[table.findInterval(slot)])
}

// Close follows that of the Router's Readers and Writers.
func (r *Router) Close() {
	r.cancel()
	r.goroutines.Wait()
}

func (r *Router) getSites() []*site { return *r.rankedSites.Load() }

// selectNode returns the best node for slot that is not in tried, or nil. The order is: the holders of each site, one
// node of the home site that forwards, and last the holders that are down.
func (r *Router) selectNode(slot Slot, tried []*Node) *Node {
	return r.selectNodeWith(selectResponsiveNode, slot, tried)
}

// nodeSelector returns one of nodes that is not in tried, or nil.
type nodeSelector func(slot Slot, nodes, tried []*Node) *Node

func (r *Router) selectNodeWith(selectAmong nodeSelector, slot Slot, tried []*Node) *Node {
	sites := r.getSlotSites(slot)
	for _, s := range sites {
		if selected := selectAmong(slot, s.getHolders(slot), tried); selected != nil {
			return selected
		}
	}
	if !slices.ContainsFunc(tried, func(n *Node) bool { return !slices.Contains(n.site.getHolders(slot), n) }) {
		nodes := sites[0].table.Load().nodes
		if selected := cmp.Or(selectAmong(slot, nodes[int(slot.GetHashSlot())%len(nodes):], tried), selectAmong(slot, nodes, tried)); selected != nil {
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
func selectResponsiveNode(slot Slot, nodes, tried []*Node) (selected *Node) {
	for _, n := range nodes {
		switch lateSince := n.lateSince.Load(); {
		case n.isDownFor(slot) || slices.Contains(tried, n):
		case lateSince == 0:
			return n
		case selected == nil || lateSince > selected.lateSince.Load():
			selected = n
		}
	}
	return selected
}

// selectAvailableNode returns the first of nodes that is neither down nor in tried.
func selectAvailableNode(slot Slot, nodes, tried []*Node) *Node {
	if index := slices.IndexFunc(nodes, func(n *Node) bool { return !n.isDownFor(slot) && !slices.Contains(tried, n) }); index >= 0 {
		return nodes[index]
	}
	return nil
}
