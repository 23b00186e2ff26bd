package changestream

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	probeTimeout              = 5 * time.Second
	defaultUnavailableTimeout = time.Minute
	// maxContactCount is the number of nodes of each site that Connect asks.
	maxContactCount = 3
)

// errFinished ends a read that has reached its target.
var errFinished = errors.New("the read is finished")

// Options configure a Client.
type Options struct {
	Config *config.Config
	// IgnoresDeployment is set if Config is not from a cluster.toml, and so lacks the deployment ID.
	IgnoresDeployment bool
	// Access names a user with the role read-only or read-write, who receives only the keys of its patterns.
	Access security.ClientAccess
	// Site is the site to read from. The default is that of the cursor, or else the one whose node answers first.
	// Other sites serve only the ranges that this one cannot.
	Site string
	// Keyspace names the only keyspace to read. The default is the global one.
	Keyspace string
	// ReportOmission, if not nil, gets Coverage.Describe of a cluster with regional keyspaces, and again when one is created.
	// It may be called concurrently.
	ReportOmission func(description string)
	// UnavailableTimeout ends a read when no node has served one of the ranges for that long. The default is a minute.
	UnavailableTimeout time.Duration
}

// Client reads from one cluster. It is safe for concurrent use.
type Client struct {
	options Options
	initial ClusterReply
	site    string
	// laterCluster is nil until a read has found a later configuration than the initial one.
	laterCluster atomic.Pointer[topology.Cluster]
}

func (c *Client) getCluster() *topology.Cluster {
	return cmp.Or(c.laterCluster.Load(), c.initial.Cluster)
}

// probeResult is a node's answer at ClusterPath.
type probeResult struct {
	node  *topology.Node
	reply ClusterReply
	err   error
}

// Connect fetches the cluster's current configuration from one of its nodes.
func Connect(ctx context.Context, options Options) (*Client, error) {
	options.UnavailableTimeout = cmp.Or(options.UnavailableTimeout, defaultUnavailableTimeout)
	c := &Client{options: options}
	first := c.findFirstNode(ctx)
	if _, isUnknown := errors.AsType[unknownKeyspaceError](first.err); isUnknown {
		return nil, first.err
	} else if first.err != nil {
		return nil, fmt.Errorf("%w: node %s: %w", errNoServingNode, first.node.Name, first.err)
	}
	var err error
	c.initial = first.reply
	if c.site, err = c.selectSite(first.node.Site); err != nil {
		return nil, err
	}
	c.reportOmission()
	return c, nil
}

// findFirstNode returns the first node that can serve, or else any that answers, or else the most specific error.
func (c *Client) findFirstNode(ctx context.Context) (best probeResult) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster := c.options.Config.Cluster
	results, probeCount := make(chan probeResult, len(cluster.Nodes)), 0
	for _, site := range cluster.Sites {
		ids := cluster.GetSiteNodes(site.Name)
		for _, id := range ids[:min(len(ids), maxContactCount)] {
			probeCount++
			go func() { results <- c.probeNode(ctx, cluster.GetNode(id), Request{}) }()
		}
	}
	for range probeCount {
		result := <-results
		if result.err == nil && result.reply.CanServe {
			return result
		}
		_, isResponse := errors.AsType[*adminhttp.ResponseError](result.err)
		if _, isUnknown := errors.AsType[unknownKeyspaceError](result.err); best.node == nil || best.err != nil && (result.err == nil || isResponse || isUnknown) {
			best = result
		}
	}
	return best
}

func (c *Client) postRequest(ctx context.Context, node *topology.Node, path string, request Request) (io.ReadCloser, error) {
	endpoint := adminhttp.Endpoint{Address: node.AdminAddress, Access: c.options.Access.RefreshPassword()}
	if !c.options.IgnoresDeployment {
		endpoint.Target = &adminhttp.Target{DeploymentID: c.options.Config.DeploymentID, NodeName: node.Name}
	}
	return endpoint.OpenResponse(ctx, http.MethodPost, adminhttp.AddKeyspaceName(path, c.options.Keyspace), request)
}

func (c *Client) probeNode(ctx context.Context, node *topology.Node, request Request) probeResult {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	body, err := c.postRequest(ctx, node, ClusterPath, request)
	result := probeResult{node: node, err: err}
	if err != nil {
		return result
	}
	defer body.Close()
	if err := json.NewDecoder(io.LimitReader(body, adminhttp.MaxResponseBytes)).Decode(&result.reply); err != nil {
		result.err = fmt.Errorf("decode the reply of %s to POST %s: %w", node.AdminAddress, ClusterPath, err)
	} else if result.reply.Cluster == nil {
		result.err = fmt.Errorf("the reply to %s has no cluster", ClusterPath)
	} else if result.err = result.reply.checkVersion(); result.err == nil {
		result.err = result.reply.selectKeyspace(c.getKeyspaceName(), node.Site)
	}
	return result
}

// RequestRetention returns once each node of the retaining sites keeps the history, or has failed. Read asks for that
// too, but does not wait, so a short one may end before a distant node has the request.
func (c *Client) RequestRetention(ctx context.Context) error {
	nodes := newRouter(c.getCluster(), c.site).listRetainingNodes()
	failures := make([]error, len(nodes))
	var probes sync.WaitGroup
	for index, node := range nodes {
		probes.Go(func() {
			if err := c.probeNode(ctx, node, Request{IsResumable: true}).err; err != nil {
				failures[index] = fmt.Errorf("node %s may not retain the changes for the next run: %w", node.Name, err)
			}
		})
	}
	probes.Wait()
	return errors.Join(failures...)
}

// GetClusterID returns the ID that the cluster got at its bootstrap.
func (c *Client) GetClusterID() uint64 { return c.initial.ClusterID }

// GetRangeCount returns the keyspace's number of ranges.
func (c *Client) GetRangeCount() int { return c.initial.Cluster.RangeCount }

// GetSite returns the site that the client reads from, unless a cursor names another.
func (c *Client) GetSite() string { return c.site }

// GetUserName returns the name of the user who reads.
func (c *Client) GetUserName() string { return c.options.Access.UserName }

// GetKeyPatterns returns the patterns of the keys that the user may read, or nil for all keys. Reads fail if they change.
func (c *Client) GetKeyPatterns() (patterns []string) {
	for _, pattern := range c.initial.KeyPatterns {
		patterns = append(patterns, string(pattern))
	}
	return patterns
}

func (c *Client) newRequest(match string) Request {
	return Request{ClusterID: c.GetClusterID(), KeyPatterns: c.initial.KeyPatterns, Match: []byte(match), ComparesEpochs: true, MarksInexactTimes: true, AcceptsHashes: true}
}

func (c *Client) newCursor() *Cursor {
	return &Cursor{ClusterID: c.GetClusterID(), Keyspace: c.GetCoverage().GetRegionalName(), Site: c.site, Ranges: make([]RangeCursor, c.GetRangeCount())}
}

// ReadOptions select what Read delivers.
type ReadOptions struct {
	// Cursor is where to start. Read does not modify it. Nil starts with a snapshot of every range.
	Cursor *Cursor
	// Match is a Redis glob pattern for the keys. Empty matches all.
	Match string
	// IsDeletesOnly omits the records that exist.
	IsDeletesOnly bool
	// AcceptsSnapshots replaces ErrHistoryGone by a snapshot of that range, which is incremental unless the range has
	// forgotten a deleted key. With IncludesDeadlines, a snapshot also replaces each change with an inexact time.
	AcceptsSnapshots bool
	// IncludesDeadlines sets ChangeDeadlines. Without IsDeletesOnly, it also makes Cursor.GetSettledTime valid at each checkpoint.
	IncludesDeadlines bool

	// isCursorOnly ends each range at its first proof. isTransient means that no later read continues this one.
	isCursorOnly, isTransient bool
}

// Read delivers snapshots and changes until ctx ends or an error occurs. It continues at other nodes after a failure.
func (c *Client) Read(ctx context.Context, options ReadOptions, consumer Consumer) error {
	cursor := cmp.Or(options.Cursor, c.newCursor()).Clone()
	if cursor.ClusterID != c.GetClusterID() || len(cursor.Ranges) != c.GetRangeCount() {
		return fmt.Errorf("%w: it has cluster ID %s and %d ranges, expected %s and %d", ErrHistoryReplaced,
			topology.FormatID(cursor.ClusterID), len(cursor.Ranges), topology.FormatID(c.GetClusterID()), c.GetRangeCount())
	}
	if coverage := c.GetCoverage(); cursor.Keyspace != coverage.GetRegionalName() {
		return fmt.Errorf("the cursor is of keyspace %s, but keyspace %s is selected", cmp.Or(cursor.Keyspace, topology.GlobalKeyspaceName), coverage.GetName())
	} else if err := coverage.CheckPattern(options.Match); err != nil {
		return err
	}
	if c.options.Site != "" || c.initial.Cluster.FindSite(cursor.Site) == nil {
		cursor.Site = c.site
	}
	return newReader(c, options, cursor, consumer).run(ctx)
}

// GetCurrentCursor returns a cursor that follows every write that was visible before the call, and precedes every write
// that begins after it returns. Its complete time lies within the call.
func (c *Client) GetCurrentCursor(ctx context.Context) (*Cursor, error) {
	return c.readCursor(ctx, ReadOptions{})
}

// readCursor reads each range up to its first proof.
func (c *Client) readCursor(ctx context.Context, options ReadOptions) (current *Cursor, _ error) {
	options.IsDeletesOnly, options.isCursorOnly = true, true
	err := c.Read(ctx, options, Consumer{Checkpoint: func(cursor *Cursor) error {
		if cursor.GetCompleteTime() == 0 {
			return nil
		}
		current = cursor.Clone()
		return errFinished
	}})
	if current != nil {
		return current, nil
	}
	return nil, err
}
