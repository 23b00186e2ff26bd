package resp

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestExcessWritesAreRefusedWithoutSubmission(t *testing.T) {
	site := startSite(t, Options{CheckAdmission: func(request *command.Request, _ time.Duration) error {
		if string(request.Keys[0]) == "hot" && !request.IsUrgent {
			return command.Error("TRYAGAIN excess")
		}
		return nil
	}})
	site.dialServer(t, 0).runScript(`
		SET other 1 => +OK
		INCR hot => -TRYAGAIN excess
		MULTI => +OK
		INCR hot => +QUEUED
		EXEC => -TRYAGAIN excess
		WATCH hot => +OK
		MULTI => +OK
		INCR hot => +QUEUED
		EXEC => -EXECABORT Transaction discarded because of: TRYAGAIN excess
		CLIENT PRIORITY HIGH => +OK
		INCR hot => :1
		CLIENT PRIORITY LOW => +OK
		INCR hot => :2`)
	site.dialServer(t, 0).runScript(`
		CLIENT SETINFO LIB-NAME library => +OK
		INCR hot => -TRYAGAIN_PIPELINED excess
		SET other 2 => +OK`)
}

// The probe stands for the engine, and each step for one input of a connection.
func TestConnectionsWithABacklogTakeTurnsWithOtherGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const connectionCount = 200
	server := startSite(t, Options{}).servers[0]
	var stepCount atomic.Int64
	var isStopped atomic.Bool
	var group sync.WaitGroup
	for range connectionCount {
		group.Go(func() {
			for c := (&connection{server: server, workspace: new(workspace)}); !isStopped.Load(); stepCount.Add(1) {
				c.yieldProcessor()
			}
		})
	}
	var stepCounts []int64
	for range 101 {
		previousCount := stepCount.Load()
		runtime.Gosched()
		stepCounts = append(stepCounts, stepCount.Load()-previousCount)
	}
	isStopped.Store(true)
	group.Wait()
	slices.Sort(stepCounts)
	require.Less(t, stepCounts[len(stepCounts)/2], int64(connectionCount/10), "median steps between two turns of the probe")
}

func TestConnectionStaysPipelinedAfterAnEarlyRefusal(t *testing.T) {
	server := startSite(t, Options{CheckAdmission: func(*command.Request, time.Duration) error { return command.Error("TRYAGAIN excess") }}).servers[0]
	for submittedCount, expected := range []command.Priority{command.UnpipelinedPriority, command.PipelinedPriority} {
		c := &connection{server: server, session: session{priority: NormalClientPriority}, receivedAt: time.Now().Add(time.Hour)}
		c.socket.arrivals, c.pipeline.submittedCount = new(ArrivalTracker), submittedCount
		require.Error(t, c.checkAdmission(new(command.Request)))
		c.pipeline.submittedCount = 0
		require.Equal(t, expected, c.pipeline.getOrdinaryPriority())
	}
}
