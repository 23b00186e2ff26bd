package dashboard

import (
	"context"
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
	nodeHistoryPath = "/dashboard/history/node"
	siteHistoryPath = "/dashboard/history/site"
	// historyRefreshInterval is below the page's polling interval for the timeline.
	historyRefreshInterval = 4 * time.Second
	// historyOverlap covers the samples that were incomplete at the previous request.
	historyOverlap = 2 * history.IntervalMs * time.Millisecond
	// recordingDelayMs is the time after its end at which every node has completed a sample.
	recordingDelayMs = 1000
	// historyCacheLifetime is the time without a page after which the sites' histories are freed.
	historyCacheLifetime = 10 * time.Minute
)

// point has the figures of one interval. A latency is an index of status.LatencyBoundsMs, or -1 without commands.
type point struct {
	StartMs       int64   `json:"start_ms"`
	ReadRate      float64 `json:"read_rate"`
	WriteRate     float64 `json:"write_rate"`
	FailureRate   float64 `json:"failure_rate"`
	ReadP99       int     `json:"read_p99"`
	WorstReadP99  int     `json:"worst_read_p99"`
	WorstReadSite string  `json:"worst_read_site"`
	WriteP50      int     `json:"write_p50"`
	WriteP99      int     `json:"write_p99"`
}

type faultView struct {
	history.Fault
	Severity status.Severity `json:"severity"`
}

// timelineView is the data of the charts and of the list of faults.
type timelineView struct {
	NowMs           int64       `json:"now_ms"`
	IntervalMs      int64       `json:"interval_ms"`
	RetentionMs     int64       `json:"retention_ms"`
	LatencyBoundsMs []float64   `json:"latency_bounds_ms"`
	Points          []point     `json:"points"`
	Faults          []faultView `json:"faults"`
	// IncompleteSites have a node that did not answer the last request.
	IncompleteSites []string `json:"incomplete_sites"`
}

type siteHistory struct {
	history.History
	collectedAt  time.Time // Zero if the next request must cover the whole retention.
	failureCount int       // Selects the node to ask.
}

// historyCache has the histories of all sites, so that a refresh transfers only their newest part.
type historyCache struct {
	mutex       sync.Mutex // Held during a refresh, which concurrent requests share.
	sites       map[string]*siteHistory
	refreshedAt time.Time
	expiry      *time.Timer
}

// newQueryRoute is admin.NewJSONRoute for a GET request with the query parameter parameterName.
func newQueryRoute[Reply any](path, parameterName string, handle func(context.Context, string) (Reply, error)) admin.Route {
	return admin.Route{Pattern: "GET " + path, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		admin.NewJSONRoute(path, func(ctx context.Context, _ struct{}) (Reply, error) {
			return handle(ctx, request.URL.Query().Get(parameterName))
		}).Handler.ServeHTTP(writer, request)
	})}
}

func newHistoryRoute(path string, getHistory func(context.Context, time.Duration) history.History) admin.Route {
	return newQueryRoute(path, "max_age", func(ctx context.Context, text string) (history.History, error) {
		maxAge, err := time.ParseDuration(text)
		if err != nil || maxAge < 0 {
			return history.History{}, fmt.Errorf("max_age is %.40q, expected a duration such as 10m", text)
		}
		return getHistory(ctx, maxAge), nil
	})
}

// requestHistory returns an empty history, with a NodeCount of zero, if the node does not answer.
func (d *dashboard) requestHistory(ctx context.Context, node *topology.Node, timeout time.Duration, path string, maxAge time.Duration) (result history.History) {
	if d.connector.CallNode(ctx, node, timeout, http.MethodGet, fmt.Sprintf("%s?max_age=%dms", path, maxAge.Milliseconds()), nil, &result) != nil {
		result = history.History{}
	}
	result.ShiftTo(time.Now().UnixMilli())
	return result
}

func (d *dashboard) getOwnHistory(_ context.Context, maxAge time.Duration) history.History {
	return d.recorder.GetHistory(time.Now(), maxAge)
}

func (d *dashboard) collectOwnSiteHistory(ctx context.Context, maxAge time.Duration) history.History {
	cluster := d.getCluster()
	nodeIDs := cluster.GetSiteNodes(d.self.Site)
	histories := make([]history.History, len(nodeIDs))
	_ = admin.CallEach(nodeIDs, func(index int, id topology.NodeID) error { // NodeCount shows the failures.
		histories[index] = d.requestHistory(ctx, cluster.GetNode(id), nodeTimeout, nodeHistoryPath, maxAge)
		return nil
	})
	result := history.History{NowMs: time.Now().UnixMilli()}
	for _, nodeHistory := range histories {
		result.Add(nodeHistory)
	}
	return result
}

func (d *dashboard) refreshSiteHistory(cluster *topology.Cluster, siteName string, site *siteHistory) {
	nodeIDs, startedAt := cluster.GetSiteNodes(siteName), time.Now()
	maxAge := min(time.Since(site.collectedAt), history.Retention) + historyOverlap
	later := d.requestHistory(context.Background(), cluster.GetNode(nodeIDs[site.failureCount%len(nodeIDs)]), siteTimeout, siteHistoryPath, maxAge)
	switch {
	case later.NodeCount == 0:
		site.failureCount++
		site.collectedAt = time.Time{}
	case later.NodeCount > site.NodeCount && !site.collectedAt.IsZero(): // The cache lacks the past of a node.
		site.collectedAt = time.Time{}
	default:
		site.collectedAt = startedAt
	}
	site.Update(later)
}

func (d *dashboard) refreshHistories(cluster *topology.Cluster) {
	cache, sites := &d.histories, make(map[string]*siteHistory, len(cluster.Sites))
	for _, site := range cluster.Sites {
		if sites[site.Name] = cache.sites[site.Name]; sites[site.Name] == nil {
			sites[site.Name] = &siteHistory{}
		}
	}
	cache.sites, cache.refreshedAt = sites, time.Now()
	_ = admin.CallEach(cluster.Sites, func(_ int, site topology.Site) error { // NodeCount shows the failures.
		d.refreshSiteHistory(cluster, site.Name, sites[site.Name])
		return nil
	})
	if cache.expiry != nil {
		cache.expiry.Stop()
	}
	cache.expiry = time.AfterFunc(historyCacheLifetime, func() {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		cache.sites = nil
	})
}

// describeTimeline covers the site selectedSite, or all sites if that is empty.
func (d *dashboard) describeTimeline(_ context.Context, selectedSite string) (timelineView, error) {
	cluster, cache, requestedAt := d.getCluster(), &d.histories, time.Now()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if requestedAt.Sub(cache.refreshedAt) > historyRefreshInterval {
		d.refreshHistories(cluster)
	}
	view := timelineView{
		NowMs: cache.refreshedAt.UnixMilli(), IntervalMs: history.IntervalMs, RetentionMs: history.Retention.Milliseconds(), LatencyBoundsMs: status.LatencyBoundsMs[:],
	}
	var faults []history.Fault
	var selectedNames []string
	for _, site := range cluster.Sites {
		if cached := cache.sites[site.Name]; cached != nil {
			faults = append(faults, cached.Faults...)
			if selectedSite == "" || selectedSite == site.Name {
				selectedNames = append(selectedNames, site.Name)
			}
		}
	}
	view.IncompleteSites = slices.DeleteFunc(slices.Clone(selectedNames), func(name string) bool {
		return cache.sites[name].NodeCount >= len(cluster.GetSiteNodes(name))
	})
	for _, fault := range history.CombineFaults(faults) {
		if selectedSite == "" || fault.Site == "" || fault.Site == selectedSite {
			view.Faults = append(view.Faults, faultView{fault, status.Descriptions[fault.Kind].Severity})
		}
	}
	for startMs := view.NowMs - view.NowMs%view.IntervalMs - view.RetentionMs; startMs+view.IntervalMs+recordingDelayMs <= view.NowMs; startMs += view.IntervalMs {
		if result, hasSample := cache.computePoint(selectedNames, startMs); hasSample {
			view.Points = append(view.Points, result)
		}
	}
	return view, nil
}

func (c *historyCache) computePoint(siteNames []string, startMs int64) (result point, hasSample bool) {
	var total history.Sample
	result.StartMs, result.WorstReadP99 = startMs, -1
	for _, name := range siteNames {
		if index, isPresent := c.sites[name].FindSample(startMs); isPresent {
			sample := c.sites[name].Samples[index]
			total.Add(sample)
			if bucket := findQuantileBucket(sample.ReadLatency, 0.99); bucket > result.WorstReadP99 {
				result.WorstReadP99, result.WorstReadSite = bucket, name
			}
		}
	}
	const seconds = history.IntervalMs / 1000
	result.ReadRate, result.WriteRate, result.FailureRate = float64(total.ReadCount)/seconds, float64(total.WriteCount)/seconds, float64(total.FailureCount)/seconds
	result.ReadP99 = findQuantileBucket(total.ReadLatency, 0.99)
	result.WriteP50, result.WriteP99 = findQuantileBucket(total.WriteLatency, 0.5), findQuantileBucket(total.WriteLatency, 0.99)
	return result, total.NodeCount > 0
}

// findQuantileBucket returns -1 if every bucket is empty.
func findQuantileBucket(buckets history.Buckets, quantile float64) int {
	remaining := 0.0
	for _, count := range buckets {
		remaining += float64(count)
	}
	remaining *= quantile
	return slices.IndexFunc(buckets[:], func(count uint32) bool {
		remaining -= float64(count)
		return count > 0 && remaining <= 0
	})
}
