package routing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
)

// newUnconnectedPool returns a pool whose links are idle, and collect their output.
func newUnconnectedPool(linkCount int) *readPool {
	reader := &Reader{router: &Router{options: Options{FallbackDelay: time.Hour}}, pools: make(map[poolKey]*readPool)}
	pool := reader.getPool(poolKey{node: new(Node)})
	for range linkCount {
		l := &readLink{pool: pool, connection: new(connection)}
		pool.links[l], pool.idleLinks = struct{}{}, append(pool.idleLinks, l)
	}
	return pool
}

func TestOnlyBacklogIsSentInBatches(t *testing.T) {
	for name, test := range map[string]struct {
		template                     Read
		readCount, expectedLinkCount int
	}{
		"short queue":     {Read{}, readBatchSize - 1, readBatchSize - 1},
		"backlog":         {Read{}, 2*readBatchSize + 3, 2 + 3},
		"slow reads":      {Read{IsSlow: true}, readBatchSize, readBatchSize},
		"separate groups": {Read{Group: 1}, readBatchSize, readBatchSize},
	} {
		pool := newUnconnectedPool(maxLinkDepth)
		for index := range test.readCount {
			read := test.template
			read.isActive, read.hash = true, uint64(index)
			pool.waitingAttempts = append(pool.waitingAttempts, read.newAttempt(0))
		}
		pool.sendWaitingAttempts(readClock())
		require.Empty(t, pool.waitingAttempts, name)
		require.Len(t, pool.idleLinks, maxLinkDepth-test.expectedLinkCount, name)
	}
}

func TestUnansweredBurstIsSentInBatches(t *testing.T) {
	pool := newUnconnectedPool(maxLinkDepth)
	pool.node.site = new(site)
	pool.hasHoldTimer = true // The test takes the timer's role.
	for index := range 2*readBatchSize + 3 {
		read := Read{readState: readState{isActive: true, hash: uint64(index)}}
		pool.addAttempt(read.newAttempt(0), readClock())
	}
	require.Len(t, pool.idleLinks, maxLinkDepth-readBatchSize-1)
	require.Len(t, pool.waitingAttempts, 3)
	pool.reader.unflushedLinks = nil
	for _, l := range pool.idleLinks {
		l.isFlushing = true // It has no socket.
	}
	pool.sendHeldAttempts()
	require.Empty(t, pool.waitingAttempts)
}

func TestWaitingReadDelaysNoReadOfItsBatch(t *testing.T) {
	release := make(chan struct{})
	reader := startReader(t, routingtest.StartCluster(t, func(request routingtest.Request) string {
		if key := request.Arguments[1]; key == "0" || key == "5" || key == "20" {
			<-release
		}
		return "+" + request.Arguments[1] + "\r\n"
	}, "a-0"))
	var reads []*Read
	var results []<-chan readResult
	for index := range 4 * readBatchSize {
		read, result := newRead(fmt.Sprint("GET ", index%(3*readBatchSize)))
		reads, results = append(reads, read), append(results, result)
	}
	reader.StartReads(reads)
	for _, expectsWait := range []bool{false, true} {
		for index, result := range results {
			if key := index % (3 * readBatchSize); expectsWait == (key == 0 || key == 5 || key == 20) {
				require.Equal(t, readResult{replies: fmt.Sprintf("+%d\r\n", key)}, <-result)
			}
		}
		if !expectsWait {
			close(release)
		}
	}
}
