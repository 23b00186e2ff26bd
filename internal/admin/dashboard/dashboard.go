// Package dashboard serves the page on the admin port that shows every site.
//
// The serving node asks one node of each site, which asks the nodes of its own site. That happens only while a
// page is open, and at most once per second for any number of pages. The history of the last hour takes the same path.
package dashboard

import (
	"cmp"
	"context"
	"embed"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/history"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	sitePath        = "/dashboard/site"
	refreshInterval = 900 * time.Millisecond // Below the page's polling interval.
	nodeTimeout     = 1500 * time.Millisecond
	siteTimeout     = 4 * time.Second
	// maxSiteAge is the age after which a site's figures are no longer shown.
	maxSiteAge = 2 * siteTimeout
	// contentSecurityPolicy allows nothing but the embedded files and the data.
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'"
)

//go:embed index.html page.css *.js
var files embed.FS

// siteView is the state of one site.
type siteView struct {
	admin.SiteReport
	// CollectedAtMs is the serving node's Unix time of the answer, or zero if there is no recent one.
	CollectedAtMs int64              `json:"collected_at_ms"`
	WriteDelays   []admin.WriteDelay `json:"write_delays"` // That the site's voters observe.
	// Nodes have no Status. If the site does not answer, they are those that were asked.
	Nodes []admin.NodeReport `json:"nodes"`
}

// clusterView is the data of the page.
type clusterView struct {
	Keyspaces       []admin.KeyspaceReport `json:"keyspaces,omitempty"`
	NodeName        string                 `json:"node"`
	ConfigVersion   uint64                 `json:"config_version"`
	LatencyBoundsMs []float64              `json:"latency_bounds_ms"`
	Sites           []siteView             `json:"sites"`
	// Findings is nil until every site has answered or failed to.
	Findings []admin.Finding `json:"findings"`
}

// siteCache is guarded by dashboard.mutex.
type siteCache struct {
	view         siteView
	requestedAt  time.Time
	isRefreshing bool
	hasResult    bool
	failureCount int // Selects the node to ask.
}

type dashboard struct {
	self       topology.Node
	getCluster func() *topology.Cluster
	connector  admin.Connector
	recorder   *history.Recorder
	histories  historyCache

	mutex  sync.Mutex
	caches map[string]*siteCache
}

// NewRoutes returns the routes of the page, for the node self.
func NewRoutes(self topology.Node, getCluster func() *topology.Cluster, connector admin.Connector, recorder *history.Recorder) []admin.Route {
	d := &dashboard{self: self, getCluster: getCluster, connector: connector, recorder: recorder}
	return []admin.Route{
		newFileRoute("GET /{$}", "index.html"),
		newFileRoute("GET /dashboard/page.css", "page.css"),
		newFileRoute("GET /dashboard/page.js", "page.js"),
		newFileRoute("GET /dashboard/elements.js", "elements.js"),
		newFileRoute("GET /dashboard/timeline.js", "timeline.js"),
		newQueryRoute("/dashboard/timeline", "site", d.describeTimeline),
		newHistoryRoute(siteHistoryPath, d.collectOwnSiteHistory),
		newHistoryRoute(nodeHistoryPath, d.getOwnHistory),
		admin.NewJSONRoute("GET /dashboard/cluster", d.describeCluster),
		admin.NewJSONRoute("GET "+sitePath, d.describeOwnSite),
	}
}

func newFileRoute(pattern, name string) admin.Route {
	return admin.Route{Pattern: pattern, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		http.ServeFileFS(writer, request, files, name)
	})}
}

func (d *dashboard) describeOwnSite(ctx context.Context, _ struct{}) (siteView, error) {
	cluster := d.getCluster()
	site := cluster.FindSite(d.self.Site)
	if site == nil {
		return siteView{}, fmt.Errorf("site %s has been removed", d.self.Site)
	}
	var nodes []topology.Node
	for _, id := range cluster.GetSiteNodes(site.Name) {
		nodes = append(nodes, *cluster.GetNode(id))
	}
	reports := admin.QueryNodes(ctx, nodes, d.connector, nodeTimeout)
	view := siteView{SiteReport: admin.SummarizeSite(cluster, *site, reports), WriteDelays: admin.FindWriteDelays(reports)}
	for _, report := range reports {
		report.Status = nil
		view.Nodes = append(view.Nodes, report)
	}
	return view, nil
}

// describeCluster answers from the cache, so that a site that does not answer delays no other.
func (d *dashboard) describeCluster(context.Context, struct{}) (clusterView, error) {
	cluster := d.getCluster()
	result := clusterView{NodeName: d.self.Name, ConfigVersion: cluster.Version, LatencyBoundsMs: status.LatencyBoundsMs[:]}
	caches := make(map[string]*siteCache, len(cluster.Sites))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var nodes []admin.NodeReport
	isComplete := true
	for _, site := range cluster.Sites {
		cache := d.caches[site.Name]
		if cache == nil || time.Since(cache.requestedAt) > maxSiteAge {
			cache = &siteCache{view: siteView{SiteReport: admin.SummarizeSite(cluster, site, nil)}}
		}
		if !cache.isRefreshing && time.Since(cache.requestedAt) > refreshInterval {
			cache.isRefreshing, cache.requestedAt = true, time.Now()
			nodes := cluster.GetSiteNodes(site.Name)
			go d.refreshSite(cluster, cluster.GetNode(nodes[cache.failureCount%len(nodes)]), cache)
		}
		caches[site.Name], result.Sites = cache, append(result.Sites, cache.view)
		nodes, isComplete = append(nodes, cache.view.Nodes...), isComplete && cache.hasResult
	}
	if isComplete {
		result.Findings, result.Keyspaces = admin.ListFindings(cluster, nodes), admin.SummarizeKeyspaces(cluster, nodes)
	}
	d.caches = caches
	return result, nil
}

func (d *dashboard) refreshSite(cluster *topology.Cluster, node *topology.Node, cache *siteCache) {
	var view siteView
	err := d.connector.CallNode(context.Background(), node, siteTimeout, http.MethodGet, sitePath, nil, &view)
	view.CollectedAtMs = time.Now().UnixMilli()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil {
		failed := slices.DeleteFunc(slices.Clone(cache.view.Nodes), func(report admin.NodeReport) bool {
			return report.IsReachable || report.Name == node.Name || cluster.FindNode(report.Name) == nil
		})
		failed = append(failed, admin.NodeReport{Name: node.Name, Site: node.Site, Problem: admin.DescribeCallError(err)})
		slices.SortFunc(failed, func(left, right admin.NodeReport) int { return cmp.Compare(left.Name, right.Name) })
		view = siteView{SiteReport: admin.SummarizeSite(cluster, *cluster.FindSite(node.Site), nil), Nodes: failed}
		cache.failureCount++
	}
	cache.view, cache.isRefreshing, cache.hasResult = view, false, true
}
