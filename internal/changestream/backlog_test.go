package changestream

import (
	"cmp"
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const timeoutTickCount = int(time.Minute / tickInterval)

// failureFrame makes runTicksAfterFailover fail the request.
var failureFrame = &Frame{}

// runTicksAfterFailover fails the first request of a reader of two ranges. At each tick, each later request then receives the result
// of getFrame, unless that is nil. frameIndex restarts with each request. It returns at the first error, or after three timeouts.
func runTicksAfterFailover(t *testing.T, getFrame func(frameIndex int) *Frame) (tickCount int, _ error) {
	template := buildTwelveSites(t)
	cluster, err := topology.NewCluster(2, 1, template.Sites, template.Nodes)
	require.NoError(t, err)
	client := &Client{options: Options{Config: &config.Config{Cluster: cluster}, UnavailableTimeout: time.Minute}, initial: ClusterReply{Cluster: cluster}}
	r := newReader(client, ReadOptions{}, &Cursor{Site: "site-00", Ranges: []RangeCursor{{Term: 1, Index: 1}, {Term: 1, Index: 1}}}, Consumer{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // No request is sent.
	defer r.goroutines.Wait()
	r.assignRanges(ctx)
	require.NoError(t, r.receiveFailure(r.ranges[0].owner, io.ErrUnexpectedEOF))
	frameCounts := map[*nodeRequest]int{}
	for ; tickCount < 3*timeoutTickCount; tickCount++ {
		r.assignRanges(ctx)
		if err := r.checkAvailability(); err != nil {
			return tickCount, err
		}
		for _, request := range r.requests {
			if frame := getFrame(frameCounts[request]); frame == failureFrame {
				require.NoError(t, r.receiveFailure(request, io.ErrUnexpectedEOF))
				clear(r.failedNodes)
			} else if frame != nil {
				require.NoError(t, r.receiveFrame(request, frame))
			}
			frameCounts[request]++
		}
	}
	return tickCount, nil
}

// newEntryFrame returns a frame that advances the position of range 1.
func newEntryFrame(frameIndex int) *Frame {
	return &Frame{Progress: []Progress{{1, RangeCursor{Term: 1, Index: uint64(2 + frameIndex)}}}}
}

func TestIdleRangeDoesNotTimeOutDuringBacklog(t *testing.T) {
	_, err := runTicksAfterFailover(t, func(frameIndex int) *Frame {
		if frameIndex%2 == 0 {
			return &Frame{} // The node has read only entries that the request does not need.
		}
		return newEntryFrame(frameIndex)
	})
	require.NoError(t, err)
}

func TestFailoversDuringBacklogDoNotAddUp(t *testing.T) {
	_, err := runTicksAfterFailover(t, func(frameIndex int) *Frame {
		switch frameIndex {
		case timeoutTickCount / 2:
			return newEntryFrame(frameIndex)
		case timeoutTickCount/2 + 1:
			return failureFrame
		}
		return nil
	})
	require.NoError(t, err)
}

func TestUnservedRangeTimesOutWhileAnotherAdvances(t *testing.T) {
	proof, refusal := &Frame{Progress: []Progress{{1, RangeCursor{CompleteTime: 1}}}}, &Frame{Refusals: []Refusal{{Range: 0, Cause: Unavailable}}}
	for name, roundEnds := range map[string]map[int]*Frame{
		"proof": {2: proof}, "refusal": {10: refusal}, "proof and refusal": {2: proof, 10: refusal},
	} {
		tickCount, err := runTicksAfterFailover(t, func(frameIndex int) *Frame {
			return cmp.Or(roundEnds[frameIndex], newEntryFrame(frameIndex))
		})
		require.ErrorContains(t, err, "no node has served range 0", name)
		require.InEpsilon(t, timeoutTickCount, tickCount, 0.1, name)
	}
}

func TestRequestWithoutEntriesDoesNotExtendTimeout(t *testing.T) {
	for _, frame := range []*Frame{nil, {}} {
		tickCount, err := runTicksAfterFailover(t, func(int) *Frame { return frame })
		require.ErrorContains(t, err, "no node has served range 0")
		require.Equal(t, timeoutTickCount, tickCount)
	}
}
