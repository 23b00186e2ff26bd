package changestream

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// refusalLifetime is the time for which a node that has refused a range is used only if no other node is left.
const refusalLifetime = 10 * time.Second

// The first preferredSiteCount sites retain the history, because a node can fail, or skip entries with a snapshot. So do the
// voter sites, which are the sources of such snapshots.
const preferredSiteCount = 3

// router selects the node that serves a range.
type router struct {
	cluster *topology.Cluster
	// sites has the reader's site first. Other regions follow, which fail independently, and there the less busy non-voters.
	sites          []topology.Site
	retainingSites []topology.Site
	homeSite       string
	// failedNodes has the error of each node that has not answered a probe since.
	failedNodes map[topology.NodeID]error
	// denyingSites have a node that has rejected the user, or its key patterns.
	denyingSites map[string]bool
}

// refusals has the time at which each node last refused one range.
type refusals map[topology.NodeID]time.Time

func newRouter(cluster *topology.Cluster, homeSite string) *router {
	r := &router{homeSite: homeSite, failedNodes: map[topology.NodeID]error{}, denyingSites: map[string]bool{}}
	r.setCluster(cluster)
	return r
}

func (r *router) setCluster(cluster *topology.Cluster) {
	home := cmp.Or(cluster.FindSite(r.homeSite), &topology.Site{})
	getRank := func(site topology.Site) int {
		isRemote := site.Region != home.Region
		return slices.Index([]bool{site.Name == home.Name, isRemote && !site.IsVoter, isRemote, !site.IsVoter, true}, true)
	}
	r.cluster = cluster
	r.sites = slices.SortedStableFunc(slices.Values(cluster.Sites), func(a, b topology.Site) int { return getRank(a) - getRank(b) })
	r.retainingSites = nil
	for index, site := range r.sites {
		if index < preferredSiteCount || site.IsVoter {
			r.retainingSites = append(r.retainingSites, site)
		}
	}
}

// selectNode returns the nearest holder that has neither failed nor recently refused the range, or nil.
func (r *router) selectNode(rangeID topology.RangeID, refused refusals, now time.Time) *topology.Node {
	for _, site := range r.sites {
		if node := r.selectUsableNode(r.cluster.GetHolders(site.Name, rangeID), refused, now); node != nil {
			return node
		}
	}
	return nil
}

// isHolder checks the site too, because rangeID counts from the keyspace's first range, and so names a global one.
func (r *router) isHolder(node *topology.Node, rangeID topology.RangeID) bool {
	return r.cluster.FindSite(node.Site) != nil && slices.Contains(r.cluster.GetHolders(node.Site, rangeID), node.ID)
}

func (r *router) selectUsableNode(ids []topology.NodeID, refused refusals, now time.Time) *topology.Node {
	for _, id := range ids {
		if r.failedNodes[id] == nil && now.Sub(refused[id]) > refusalLifetime {
			return r.cluster.GetNode(id)
		}
	}
	return nil
}

// recordFailure returns err with the node's name, and whether every node would answer the same.
func (r *router) recordFailure(node *topology.Node, err error) (isPermanent bool, _ error) {
	err = fmt.Errorf("node %s: %w", node.Name, err)
	r.failedNodes[node.ID] = err
	response, isResponse := errors.AsType[*adminhttp.ResponseError](err)
	if isResponse && (response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden) {
		r.denyingSites[node.Site] = true
		return r.isDeniedByMajority(), err
	}
	return isResponse && response.StatusCode == http.StatusBadRequest, err
}

// isDeniedByMajority counts the voter sites, because any minority may be partitioned and have outdated users.
func (r *router) isDeniedByMajority() bool {
	balance := 0
	for _, site := range r.sites {
		if site.IsVoter && r.denyingSites[site.Name] {
			balance++
		} else if site.IsVoter {
			balance--
		}
	}
	return balance > 0
}

// listRetainingNodes returns the nodes of the retaining sites.
func (r *router) listRetainingNodes() (nodes []*topology.Node) {
	for _, site := range r.retainingSites {
		for _, id := range r.cluster.GetSiteNodes(site.Name) {
			nodes = append(nodes, r.cluster.GetNode(id))
		}
	}
	return nodes
}

// ChangedPatternsPrefix starts the message of a node at which the user's key patterns are not those of the request.
const ChangedPatternsPrefix = "the key patterns of user "

// isChangedPatternsError reports whether err is such a node's response.
func isChangedPatternsError(err error) bool {
	response, isResponse := errors.AsType[*adminhttp.ResponseError](err)
	return isResponse && strings.HasPrefix(response.Message, ChangedPatternsPrefix)
}

func newRefusalError(node *topology.Node, refusal Refusal) error {
	causes := [...]error{
		Unavailable: errors.New("the node has no lease, or is behind the cursor"), Gone: ErrHistoryGone, Replaced: ErrHistoryReplaced, GoneInSameEpoch: ErrHistoryGone,
		DiskShortage: errors.New("the node is short of disk space, because the output is slower than the writes whose old values it must keep"),
	}
	return fmt.Errorf("range %d at node %s: %w", refusal.Range, node.Name, causes[refusal.Cause])
}
