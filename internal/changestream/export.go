package changestream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// maxOverlayBytes bounds the changes that an export keeps in memory.
const maxOverlayBytes = 1 << 30

// exportSource is a response whose snapshots are open.
type exportSource struct {
	node     *topology.Node
	response *nodeResponse
	header   *Frame
	err      error
}

// exporter opens a snapshot of every range at nearly one time, and corrects them with the changes up to the latest of those.
type exporter struct {
	client  *Client
	match   string
	sources []*exportSource
	cursor  *Cursor // Follows the snapshots.
	time    Time
	// overlay has the state at time of each key that was written after its snapshot.
	overlay       map[string]Record
	hasOverlayGap bool
	rangeCuts     map[topology.RangeID]*rangeCut
	// The sum of overlayBytes and laterBytes is at most maxBytes.
	overlayBytes, laterBytes, maxBytes int
}

// rangeCut is the end of the cut in one range's log.
type rangeCut struct {
	lastIndex uint64
	// laterRecords are the changes after lastIndex, which a renewal can still add to the cut. hasGap is set if some were discarded.
	laterRecords []Record
	hasGap       bool
}

func newExporter(client *Client, match string, cursor *Cursor) *exporter {
	return &exporter{client: client, match: match, cursor: cursor, overlay: map[string]Record{}, rangeCuts: map[topology.RangeID]*rangeCut{}, maxBytes: maxOverlayBytes}
}

func (e *exporter) hasExpired(r Record) bool {
	return r.Exists && r.ExpiresAt != 0 && r.ExpiresAt <= e.time
}

var errLateHeader = errors.New("no answer before the timeout")

// Export passes each key that matches and existed at one time to addRecords, once. It returns that time, which is
// after the start of the call. It calls addRecords concurrently, and fails if a node does after the first record.
func (c *Client) Export(ctx context.Context, match string, addRecords func([]Record) error) (Time, error) {
	if err := c.GetCoverage().CheckPattern(match); err != nil {
		return 0, err
	}
	group, ctx := errgroup.WithContext(ctx)
	e := newExporter(c, match, c.newCursor())
	defer func() {
		for _, source := range e.sources {
			source.response.closeBody()
		}
	}()
	addLiveRecords := func(records []Record) error {
		return addRecords(slices.DeleteFunc(records, func(r Record) bool { return !r.Exists || e.hasExpired(r) }))
	}
	group.Go(func() error {
		if err := e.openSnapshots(ctx); err != nil {
			return err
		}
		if err := e.readOverlay(ctx); !errors.Is(err, errFinished) {
			return err
		}
		for _, source := range e.sources {
			group.Go(func() error { return e.readRecords(source, addLiveRecords) })
		}
		return addLiveRecords(slices.Collect(maps.Values(e.overlay)))
	})
	err := group.Wait()
	return e.time, err
}

// openSnapshots asks other nodes for the ranges that a node does not serve.
func (e *exporter) openSnapshots(ctx context.Context) (lastErr error) {
	routes, refused := newRouter(e.client.initial.Cluster, e.cursor.Site), refusals{}
	for deadline := time.Now().Add(e.client.options.UnavailableTimeout); ctx.Err() == nil; time.Sleep(tickInterval) {
		for _, source := range e.requestSnapshots(ctx, deadline, routes, refused) {
			if source.err != nil {
				isPermanent, err := routes.recordFailure(source.node, source.err)
				if isPermanent {
					return err
				} else if lastErr == nil || time.Now().Before(deadline) { // A request that the deadline has cut short would hide the cause.
					lastErr = err
				}
				continue
			}
			e.sources = append(e.sources, source)
			for _, opened := range source.header.Snapshots {
				e.cursor.Ranges[opened.Range], e.time = opened.Cursor, max(e.time, opened.Time)
			}
			for _, refusal := range source.header.Refusals {
				refused[source.node.ID], lastErr = time.Now(), newRefusalError(source.node, refusal)
			}
		}
		if !slices.Contains(e.cursor.Ranges, RangeCursor{}) {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("some ranges were unavailable for %v: %w", e.client.options.UnavailableTimeout, lastErr)
		}
	}
	return context.Cause(ctx)
}

// requestSnapshots sends one request to each node that is selected for a range without a snapshot. A header must arrive by deadline.
func (e *exporter) requestSnapshots(ctx context.Context, deadline time.Time, routes *router, refused refusals) (sources []*exportSource) {
	cursorsByNode := map[*topology.Node][]Progress{}
	for rangeID := range topology.RangeID(len(e.cursor.Ranges)) {
		if e.cursor.Ranges[rangeID].Index != 0 {
			continue
		}
		node := routes.selectNode(rangeID, refused, time.Now())
		if node == nil {
			clear(refused)
			clear(routes.failedNodes)
			return nil
		}
		cursorsByNode[node] = append(cursorsByNode[node], Progress{Range: rangeID})
	}
	var requests sync.WaitGroup
	for node, cursors := range cursorsByNode {
		source, body := &exportSource{node: node}, e.client.newRequest(e.match)
		sources, body.Cursors, body.MergesSnapshots = append(sources, source), cursors, true
		requests.Go(func() {
			ctx, cancel := context.WithCancelCause(ctx)
			timer := time.AfterFunc(time.Until(deadline), func() { cancel(errLateHeader) })
			defer func() {
				if !timer.Stop() && source.err == nil {
					source.err = errLateHeader
					source.response.closeBody()
				}
			}()
			if source.response, source.err = e.client.sendRequest(ctx, node, SnapshotPath, body); source.err != nil {
				return
			}
			if source.header, source.err = source.response.readFrame(); source.err != nil {
				source.response.closeBody()
			}
		})
	}
	requests.Wait()
	return sources
}

func estimateRecordBytes(record Record) int { return 2*len(record.Key) + len(record.Value) + 128 }

func (e *exporter) addChanges(changes []Change) error {
	for _, change := range changes {
		change.Key, change.Value = slices.Clone(change.Key), slices.Clone(change.Value)
		cut := e.rangeCuts[change.Range]
		if cut == nil {
			cut = new(rangeCut)
			e.rangeCuts[change.Range] = cut
		}
		cut.laterRecords = append(cut.laterRecords, change.Record)
		e.laterBytes += estimateRecordBytes(change.Record)
		if change.GetCutTime() <= e.time {
			if change.IsTimeInexact {
				return fmt.Errorf("range %d: %w", change.Range, ErrInexactTime)
			}
			cut.lastIndex = max(cut.lastIndex, change.Index)
			e.extendCut(cut)
		} else if change.Index < cut.lastIndex {
			e.extendCut(cut)
		}
	}
	if e.overlayBytes > e.maxBytes {
		return fmt.Errorf("over %d bytes were written while the snapshots were opened; repeat the export", e.maxBytes)
	}
	if e.overlayBytes+e.laterBytes > e.maxBytes {
		for _, cut := range e.rangeCuts {
			cut.hasGap, cut.laterRecords = cut.hasGap || len(cut.laterRecords) > 0, nil
		}
		e.laterBytes = 0
	}
	return nil
}

func (e *exporter) extendCut(cut *rangeCut) {
	for _, record := range cut.laterRecords {
		if previous, isFound := e.overlay[string(record.Key)]; isFound {
			e.overlayBytes -= estimateRecordBytes(previous)
		}
		e.overlay[string(record.Key)] = record
		e.overlayBytes += estimateRecordBytes(record)
		e.laterBytes -= estimateRecordBytes(record)
	}
	cut.laterRecords, e.hasOverlayGap = nil, e.hasOverlayGap || cut.hasGap
}

// readOverlay reads the changes a second time if a renewal has added discarded ones to the cut.
func (e *exporter) readOverlay(ctx context.Context) error {
	for {
		if err := e.readChanges(ctx); !errors.Is(err, errFinished) || !e.hasOverlayGap {
			return err
		}
		for _, cut := range e.rangeCuts {
			*cut = rangeCut{lastIndex: cut.lastIndex}
		}
		clear(e.overlay)
		e.overlayBytes, e.laterBytes, e.hasOverlayGap = 0, 0, false
	}
}

func (e *exporter) readChanges(ctx context.Context) error {
	return e.client.Read(ctx, ReadOptions{Cursor: e.cursor, Match: e.match, IncludesDeadlines: true, isTransient: true}, Consumer{
		AddChanges: e.addChanges,
		Checkpoint: func(cursor *Cursor) error {
			if cursor.GetSettledTime() >= e.time {
				return errFinished
			}
			return nil
		},
	})
}

func (e *exporter) readRecords(source *exportSource, addRecords func([]Record) error) error {
	isOverlaid := func(record Record) bool { _, isFound := e.overlay[string(record.Key)]; return isFound }
	for remainingCount := len(source.header.Snapshots); remainingCount > 0; {
		frame, err := source.response.readFrame()
		if errors.Is(err, io.ErrUnexpectedEOF) { // A node cannot send DiskShortage through a blocked connection.
			return fmt.Errorf("node %s stopped sending: %w; either the node or its link has failed, or the output was blocked "+
				"for five minutes or until the node was short of disk space, which the node logs", source.node.Name, err)
		}
		if err != nil {
			return fmt.Errorf("node %s stopped sending: %w", source.node.Name, err)
		}
		if len(frame.Refusals) > 0 {
			return newRefusalError(source.node, frame.Refusals[0])
		}
		if err := addRecords(slices.DeleteFunc(frame.Records, isOverlaid)); err != nil {
			return err
		}
		if frame.IsSnapshotEnd {
			remainingCount--
		}
	}
	return nil
}
