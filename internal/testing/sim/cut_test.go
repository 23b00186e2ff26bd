package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	changeserver "github.com/leasekv/leasekv/internal/changestream/server"
	"github.com/leasekv/leasekv/internal/storage"
)

// startFollower follows range 0 at node 5 from the present.
func (s *simulation) startFollower() *changeserver.Follower {
	return newChangeFollower(s.getNode(5).process, changestream.Progress{})
}

// readProvingRound returns a zero time if the round completes no proof.
func (s *simulation) readProvingRound(follower *changeserver.Follower) (provenTime time.Duration, changes []changestream.Change) {
	follower.StartRound(true)
	for {
		frame, isRoundEnd, err := follower.ReadFrame()
		s.requireNoError(err)
		if changes = append(changes, frame.Changes...); !isRoundEnd {
			continue
		}
		if len(frame.Progress) > 0 {
			provenTime = convertToSimulationTime(frame.Progress[0].CompleteTime)
		}
		return provenTime, changes
	}
}

// readUntilProof returns the first proven time from minTime on, and the changes before that proof.
func (s *simulation) readUntilProof(follower *changeserver.Follower, minTime time.Duration) (provenTime time.Duration, changes []changestream.Change) {
	s.runUntil(func() bool {
		var added []changestream.Change
		provenTime, added = s.readProvingRound(follower)
		changes = append(changes, added...)
		s.runFor(20 * time.Millisecond)
		return provenTime >= minTime
	})
	return provenTime, changes
}

func TestSettledProofFollowsRenewalOfItsDeadlines(t *testing.T) {
	requireNoViolation(t, useScheduledWrites, func(s *simulation) {
		follower := s.startFollower()
		s.readUntilProof(follower, 1)
		follower.IncludesDeadlines, follower.SettlesProofs = true, true
		s.runTemplate(1, "SET key id EX seconds")
		_, changes := s.readUntilProof(follower, s.now)
		deadline := changes[0].ExpiresAt
		s.runFor(convertToSimulationTime(deadline) - s.now - 60*time.Millisecond)
		renewal := s.startTemplate(1, "PERSIST key")
		_, changes = s.readUntilProof(follower, convertToSimulationTime(deadline))
		s.requireReply(renewal, formatInteger(1))
		require.Len(t, changes, 1)
		require.Greater(t, changes[0].Time, deadline)
		require.Equal(t, deadline, changes[0].GetCutTime())

		// A seal settles a deadline before its key is deleted.
		sealedDeadline := s.setExpiringKey()
		s.runFor(sealedDeadline - s.now)
		_, changes = s.readUntilProof(follower, sealedDeadline)
		require.Len(t, changes, 1)
		_, changes = s.readUntilProof(follower, sealedDeadline+2*time.Second)
		require.Equal(t, sealedDeadline, convertToSimulationTime(changes[0].ExpiredAt))
	})
}

func TestFirstProofFollowsItsRequestDespiteWideInterval(t *testing.T) {
	requireNoViolation(t, useScheduledWrites, func(s *simulation) {
		s.restartWithSourceError(5, -3*time.Second)
		s.waitUntilServing()
		requestedAt := s.now.Truncate(time.Millisecond)
		provenTime, _ := s.readUntilProof(s.startFollower(), 1)
		require.GreaterOrEqual(t, provenTime, requestedAt)
	})
}

func TestCursorContinuesIntoNextEpoch(t *testing.T) {
	requireNoViolation(t, useScheduledWrites, func(s *simulation) {
		s.runTemplate(1, "SET key id")
		s.runFor(s.leasePeriod)
		heads, _ := s.getNode(5).process.changes.CopyHeads(nil)
		for _, n := range s.nodes[:3] {
			s.restoreDisk(n.id, newDisk(s.cluster))
		}
		s.runFor(2 * s.leasePeriod)
		s.resumeRanges()
		s.waitUntilServing()
		s.runTemplate(1, "SET key id")
		s.runFor(s.leasePeriod)
		changeCount := 0
		for _, p := range s.listProcesses() {
			cursors := []changestream.Progress{{RangeCursor: changestream.RangeCursor{Term: heads[0].Term, Index: heads[0].Index}}}
			follower := changeserver.NewFollower(p.engine, p.changes, cursors, func(*storage.Write) bool { return true })
			_, changes := s.readProvingRound(follower)
			changeCount = max(changeCount, len(changes))
		}
		require.Equal(t, 1, changeCount)
	})
}

// The lineage cannot confirm such a cursor, so the snapshot must have every key with its value.
func TestCursorOlderThanLineageGetsWholeSnapshot(t *testing.T) {
	requireNoViolation(t, useSites(1, 0), func(s *simulation) {
		reader := &changeReader{simulation: s}
		readSnapshot := func() {
			s.runTemplate(1, "SET key id")
			reader.needsSnapshot = true
			reader.selectSource()
			s.runUntil(func() bool { return !reader.needsSnapshot })
		}
		readSnapshot()
		for range 34 {
			s.restartWithSourceError(1, 0)
			s.waitUntilServing()
		}
		readSnapshot()
		require.EqualValues(t, 2, s.result.Counts["whole stream snapshot"])
	})
}
