package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestLostWritesDoNotKeepADeliveryWindowFull(t *testing.T) {
	var window DeliveryWindow
	now := clock.Instant(time.Hour)
	window.AddWrite(now, 16<<20)
	require.Less(t, window.GetUsage(now, time.Second), 1.0, "one write")
	window.AddWrite(now, 16<<20)
	require.GreaterOrEqual(t, window.GetUsage(now, time.Second), 1.0)
	window.ConfirmWrites(now, window.AddWrite(now, 1))
	require.Zero(t, window.GetUsage(now, time.Second), "after the confirmation of a later write")
	window.AddWrite(now, 1)
	require.Zero(t, window.GetUsage(now.Add(deliveryTimeout+1), time.Second))
}

func TestAdmissionWaitsForCommits(t *testing.T) {
	var admission Admission[int]
	var tickets [2*burstGain + 1]Ticket[int]
	now := clock.Instant(time.Hour)
	for index := range tickets {
		now = now.Add(burstDuration)
		admission.IssueTicket(now, &tickets[index], index, 0, maxDeliveryCharge)
	}
	now = now.Add(burstDuration)
	_, isAdmitted := admission.AdmitNextWrite(now)
	require.False(t, isAdmitted)
	admission.RecordCommit(now, CommitOffsets{Request: tickets[0].Offset})
	index, isAdmitted := admission.AdmitNextWrite(now)
	require.True(t, isAdmitted)
	require.Equal(t, len(tickets)-1, index)
}
