package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
)

func parsePipelinedRequest(t *testing.T, text string) *command.Request {
	t.Helper()
	request, err := command.Parse(2, bytes.Fields([]byte(text)))
	require.NoError(t, err)
	request.Priority = command.PipelinedPriority
	return request
}

func TestOverdueWriteRefusesOnlyLikeWritesEarly(t *testing.T) {
	c := newTestCluster(t)
	e := c.nodes[testVoterCount].engine
	overloadWindow := func(texts ...string) {
		for _, text := range texts {
			e.getReplica(0).leaderHint.window.usage.Limits.Window = 0
			for range 100 {
				e.Submit(parsePipelinedRequest(t, text), func([]byte, bool) {})
			}
		}
		c.now = c.now.Add(maxWindowDelay + time.Millisecond)
		e.readClock()
		e.advanceWindows()
	}
	isRefused := func(text string, change func(*command.Request)) bool {
		request := parsePipelinedRequest(t, text)
		change(request)
		return e.CheckAdmission(request, 0) != nil
	}
	keepRequest := func(*command.Request) {}
	overloadWindow("SET hot 1")
	refusedCount := e.GetStatus().RefusedWriteCount
	require.True(t, isRefused("SET hot 2", keepRequest))
	require.Equal(t, refusedCount+1, e.GetStatus().RefusedWriteCount)
	require.False(t, isRefused("SET other 2", keepRequest), "another slot")
	require.False(t, isRefused("PEXPIRE hot 5000", keepRequest), "a renewal")
	require.False(t, isRefused("SET hot 2", func(r *command.Request) { r.IsUrgent = true }), "an urgent write")
	for _, priority := range []command.Priority{command.UnpipelinedPriority, command.BulkPriority, command.LowPriority} {
		require.False(t, isRefused("SET hot 2", func(r *command.Request) { r.Priority = priority }), "priority %d", priority)
	}
	c.now = c.now.Add(policy.MaxOverloadDelay)
	require.False(t, isRefused("SET hot 2", keepRequest), "after the last refusal")

	overloadWindow("SET hot 1", "SET displaced 1")
	require.False(t, isRefused("SET other 2", keepRequest), "two slots of the range are refused")
	overloadWindow("SET first 1", "SET second 1", "SET third 1")
	require.True(t, isRefused("SET other 2", keepRequest), "several slots of the range are overloaded")
}

func TestLastingSaturationRefusesWritesThatWaitedForACPU(t *testing.T) {
	c := newTestCluster(t)
	e := c.nodes[testVoterCount].engine
	runWithLoad := func(duration time.Duration, sample policy.LoadSample) {
		for end := c.now.Add(duration); c.now < end; c.runStep() {
			for range 16 {
				e.RecordLoad(sample)
			}
		}
	}
	saturated := policy.LoadSample{SchedulingDelay: 10 * time.Millisecond, Utilization: 1, ProcessUtilization: 1}
	write, urgentWrite := parsePipelinedRequest(t, "INCR card"), parsePipelinedRequest(t, "INCR card")
	urgentWrite.IsUrgent = true
	runWithLoad(policy.MaxOverloadDelay, saturated)
	require.NoError(t, e.CheckAdmission(write, time.Second), "a burst")
	runWithLoad(time.Second, saturated)
	require.Equal(t, errNodeOverloaded, e.CheckAdmission(write, time.Second))
	require.NoError(t, e.CheckAdmission(write, policy.MaxOverloadDelay))
	require.NoError(t, e.CheckAdmission(urgentWrite, time.Second))
	singleWrite := parsePipelinedRequest(t, "INCR card")
	singleWrite.Priority = command.UnpipelinedPriority
	require.NoError(t, e.CheckAdmission(singleWrite, time.Second), "the only write of its connection")

	var reply []byte
	e.SubmitQueued(write, time.Second, func(refusal []byte, _ bool) { reply = refusal })
	require.Contains(t, string(reply), string(errNodeOverloaded))
	require.Equal(t, errRangeOverloaded, e.CheckAdmission(write, 0))

	runWithLoad(policy.MaxOverloadDelay, policy.LoadSample{SchedulingDelay: 10 * time.Millisecond, Utilization: 0.4, ProcessUtilization: 0.4})
	require.NoError(t, e.CheckAdmission(write, time.Second), "other processes delay the node")
}
