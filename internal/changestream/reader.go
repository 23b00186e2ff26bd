package changestream

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	// tickInterval separates two checkpoints, and two assignments of ranges to nodes.
	tickInterval = 100 * time.Millisecond
	// probeInterval applies to failed nodes, and to the configuration.
	probeInterval     = 2 * time.Second
	retentionInterval = time.Minute
	// minFollowDuration bounds how often a follow request is replaced in order to add ranges.
	minFollowDuration = time.Second
	// A snapshot request has as many ranges as a node sends in about targetSnapshotDuration.
	// Its snapshots keep the node from freeing disk space, and one range can have gigabytes.
	targetSnapshotDuration    = 2 * time.Second
	initialSnapshotRangeCount = 1
	// maxSettlingLag exceeds the time by which an entry's timestamp can follow its evaluation: a lead and the width of the leader's
	// interval. It lets a reader settle times while it catches up, which it does without proofs.
	maxSettlingLag Time = 15_000
)

// rangeState is what a reader knows of one range besides its cursor.
type rangeState struct {
	// owner is the only request whose frames count for the range. It may be nil.
	owner                     *nodeRequest
	needsSnapshot, isFinished bool
	refused                   refusals
	// gapNodes have refused with the cause Gone since the last progress, the latest gapTickCount ticks ago. hasHomeGap says that
	// one is in the reader's site.
	gapNodes       []topology.NodeID
	gapTickCount   int
	hasHomeGap     bool
	isEpochCurrent bool // One has refused with GoneInSameEpoch.
	// failedTickCount counts the ticks since the first failure after the last progress, and lastErr is the latest of those.
	failedTickCount int
	lastErr         error
}

// nodeRequest is a request in progress. Its goroutine only reads node.
type nodeRequest struct {
	node       *topology.Node
	isSnapshot bool
	startedAt  time.Time
	rangeCount int
	cancel     context.CancelFunc
	// snapshots are the opened ones that have not ended.
	snapshots []OpenedSnapshot
	backlog   backlogState
}

type requestKey struct {
	node       topology.NodeID
	isSnapshot bool
}

func (q *nodeRequest) getKey() requestKey { return requestKey{q.node.ID, q.isSnapshot} }

// reader is one call of Client.Read. Other goroutines reach it only through events.
type reader struct {
	*router
	client   *Client
	options  ReadOptions
	consumer Consumer
	cursor   *Cursor
	ranges   []rangeState
	// provenTimes has the latest proof of each range.
	provenTimes  []Time
	inexactTimes inexactTimeSeries

	requests           map[requestKey]*nodeRequest
	snapshotRangeCount int
	retainedAt         time.Time
	events             chan func() error
	goroutines         sync.WaitGroup
}

func newReader(client *Client, options ReadOptions, cursor *Cursor, consumer Consumer) *reader {
	r := &reader{
		router: newRouter(client.getCluster(), cursor.Site), client: client, options: options, consumer: consumer, cursor: cursor,
		ranges: make([]rangeState, len(cursor.Ranges)), requests: map[requestKey]*nodeRequest{},
		snapshotRangeCount: initialSnapshotRangeCount, events: make(chan func() error), provenTimes: make([]Time, len(cursor.Ranges)),
	}
	for index := range r.ranges {
		r.ranges[index].needsSnapshot = (cursor.Ranges[index].Index == 0) != options.isCursorOnly // See verifySnapshots.
	}
	return r
}

func (r *reader) run(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer r.goroutines.Wait()
	defer cancel()
	ticks, probes := time.Tick(tickInterval), time.Tick(probeInterval)
	r.probeNodes(ctx)
	for r.assignRanges(ctx); err == nil; {
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case handleEvent := <-r.events:
			err = handleEvent()
		case <-probes:
			r.probeNodes(ctx)
		case <-ticks:
			r.assignRanges(ctx)
			r.updateSettlingLag()
			if err = callConsumer(r.consumer.Checkpoint, r.cursor); err == nil {
				err = r.checkAvailability()
			}
		}
	}
	return err
}

func (r *reader) updateSettlingLag() {
	r.cursor.SettlingLag = min(r.cursor.GetCompleteTime()-slices.Min(r.provenTimes), maxSettlingLag)
}

func callConsumer[Argument any](consume func(Argument) error, argument Argument) error {
	if consume == nil {
		return nil
	}
	return consume(argument)
}

func (r *reader) postEvent(ctx context.Context, handleEvent func() error) {
	select {
	case r.events <- handleEvent:
	case <-ctx.Done():
	}
}

// checkAvailability counts ticks, so the time for which the consumer blocks does not count.
func (r *reader) checkAvailability() error {
	for index := range r.ranges {
		if state := &r.ranges[index]; state.lastErr != nil && (state.owner == nil || !state.owner.isTimeoutSuspended()) && !r.isSnapshotQueued(topology.RangeID(index)) {
			if state.failedTickCount++; time.Duration(state.failedTickCount)*tickInterval > r.client.options.UnavailableTimeout {
				return fmt.Errorf("no node has served range %d for %v: %w", index, r.client.options.UnavailableTimeout, state.lastErr)
			}
		}
	}
	return nil
}

// isSnapshotQueued reports whether the range waits for a node that is sending other snapshots.
func (r *reader) isSnapshotQueued(rangeID topology.RangeID) bool {
	node := r.selectNode(rangeID, r.ranges[rangeID].refused, time.Now())
	if !r.ranges[rangeID].needsSnapshot || node == nil {
		return false
	}
	request := r.requests[requestKey{node.ID, true}]
	return request != nil && len(request.snapshots) > 0
}

// probeNodes asks each failed node whether it serves again, and one other node for the configuration. It also renews the retention.
func (r *reader) probeNodes(ctx context.Context) {
	nodes := []*topology.Node{r.selectNode(0, r.ranges[0].refused, time.Now())}
	for id := range r.failedNodes {
		nodes = append(nodes, r.cluster.GetNode(id))
	}
	request := Request{IsResumable: !r.options.isTransient && time.Since(r.retainedAt) > retentionInterval}
	if request.IsResumable {
		nodes, r.retainedAt = r.listRetainingNodes(), time.Now()
	}
	for _, node := range nodes {
		if node != nil {
			r.goroutines.Go(func() {
				if result := r.client.probeNode(ctx, node, request); result.err == nil {
					r.postEvent(ctx, func() error { return r.receiveProbeResult(ctx, result) })
				}
			})
		}
	}
}

func (r *reader) receiveProbeResult(ctx context.Context, result probeResult) error {
	if id := result.reply.ClusterID; id != r.cursor.ClusterID {
		return fmt.Errorf("%w: node %s has cluster ID %s, expected %s", ErrHistoryReplaced, result.node.Name, topology.FormatID(id), topology.FormatID(r.cursor.ClusterID))
	}
	if result.reply.Cluster.GetID().Rank > r.cluster.GetID().Rank {
		r.setCluster(result.reply.Cluster)
		r.client.adoptCluster(result.reply.Cluster)
		r.retainedAt = time.Time{}
		r.probeNodes(ctx) // New holders must retain the history before the former ones stop receiving it.
	} else if known := r.client.getCluster(); result.reply.Cluster.GetID() == known.GetID() && result.reply.Cluster.ClusterVersion > known.ClusterVersion {
		r.client.adoptCluster(result.reply.Cluster)
	}
	if !slices.EqualFunc(result.reply.KeyPatterns, r.client.initial.KeyPatterns, bytes.Equal) {
		// A change ends a running response without a cause, and a failed node gets no further request that it could refuse.
		refusal := &adminhttp.ResponseError{StatusCode: http.StatusForbidden, Message: fmt.Sprintf("%s%q have changed during the read", ChangedPatternsPrefix, r.client.GetUserName())}
		if isPermanent, err := r.recordFailure(result.node, refusal); isPermanent {
			return err
		}
	} else if result.reply.CanServe {
		delete(r.failedNodes, result.node.ID)
	}
	return nil
}

// assignRanges starts requests for the ranges that have none, or that a nearer node can serve.
func (r *reader) assignRanges(ctx context.Context) {
	now, added := time.Now(), map[requestKey][]topology.RangeID{}
	for index := range r.ranges {
		rangeID, state := topology.RangeID(index), &r.ranges[index]
		// A node of the reader's site keeps a range that has moved away until it has sent the history that it has.
		if state.isFinished || state.owner != nil && (state.owner.isSnapshot || state.owner.node.Site == r.homeSite) {
			continue
		}
		if node := r.selectSource(rangeID, now); node == nil {
			state.refused = nil
		} else if state.owner == nil || state.owner.node.ID != node.ID {
			key := requestKey{node.ID, state.needsSnapshot}
			added[key] = append(added[key], rangeID)
		}
	}
	for key, rangeIDs := range added {
		switch previous := r.requests[key]; {
		case key.isSnapshot && previous == nil:
			r.startRequest(ctx, key, rangeIDs[:min(len(rangeIDs), r.snapshotRangeCount)])
		case !key.isSnapshot && (previous == nil || now.Sub(previous.startedAt) > minFollowDuration):
			r.startRequest(ctx, key, rangeIDs)
		}
	}
}

// selectSource is selectNode for one tick. After a gap it searches the retaining nodes, because after a crash a single one
// may have the next entry. It falls back to a snapshot once all lack it, or the others have stayed unavailable.
func (r *reader) selectSource(rangeID topology.RangeID, now time.Time) *topology.Node {
	state := &r.ranges[rangeID]
	if len(state.gapNodes) > 0 && !state.needsSnapshot {
		var remaining []topology.NodeID
		for _, site := range r.retainingSites {
			remaining = append(remaining, r.cluster.GetHolders(site.Name, rangeID)...)
		}
		if state.isEpochCurrent { // A former holder has the history up to the move.
			remaining = append(remaining, r.cluster.GetSiteNodes(r.homeSite)...)
		}
		remaining = slices.DeleteFunc(remaining, func(id topology.NodeID) bool { return slices.Contains(state.gapNodes, id) })
		state.gapTickCount++
		if state.owner != nil || len(remaining) > 0 && time.Duration(state.gapTickCount)*tickInterval < r.client.options.UnavailableTimeout/4 {
			return r.selectUsableNode(remaining, state.refused, now)
		}
		state.needsSnapshot, state.refused = true, nil
	}
	return r.selectNode(rangeID, state.refused, now)
}

// startRequest replaces the request of key, if any, by one for its ranges and addedRanges.
func (r *reader) startRequest(ctx context.Context, key requestKey, addedRanges []topology.RangeID) {
	previous, started := r.requests[key], &nodeRequest{node: r.cluster.GetNode(key.node), isSnapshot: key.isSnapshot, startedAt: time.Now()}
	ctx, started.cancel = context.WithCancel(ctx)
	if r.requests[key] = started; previous != nil {
		previous.cancel()
	}
	for _, rangeID := range addedRanges {
		r.ranges[rangeID].owner = started
	}
	path, body := FollowPath, r.client.newRequest(r.options.Match)
	body.IncludesDeadlines = r.options.IncludesDeadlines
	if body.IsResumable, body.IsDeletesOnly = !r.options.isTransient, r.options.IsDeletesOnly; key.isSnapshot {
		path = SnapshotPath
	}
	for index := range r.ranges {
		if state := &r.ranges[index]; state.owner != nil && state.owner.getKey() == key {
			state.owner, body.Cursors = started, append(body.Cursors, Progress{topology.RangeID(index), r.cursor.Ranges[index]})
			if state.isEpochCurrent && !r.isHolder(started.node, topology.RangeID(index)) {
				body.MovedRanges = append(body.MovedRanges, topology.RangeID(index))
			}
		}
	}
	started.rangeCount = len(body.Cursors)
	r.goroutines.Go(func() {
		err := r.forwardFrames(ctx, started, path, body)
		r.postEvent(ctx, func() error { return r.receiveFailure(started, err) })
	})
}

func (r *reader) forwardFrames(ctx context.Context, request *nodeRequest, path string, body Request) error {
	response, err := r.client.sendRequest(ctx, request.node, path, body)
	if err != nil {
		return err
	}
	defer response.closeBody()
	for {
		frame, err := response.readFrame()
		if err != nil {
			return err
		}
		r.postEvent(ctx, func() error { return r.receiveFrame(request, frame) })
	}
}
