package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	testCandidacy = time.Second
	testNonce     = 7
	testStart     = clock.Instant(time.Hour)
)

// testVoter is node 1 of a newRound, after it has sent its queries at testStart.
type testVoter struct {
	Machine
	round           *Round
	log             consensus.VoterLog
	evaluationCount int
}

func startTestVoter(states ...State) *testVoter {
	v := &testVoter{Machine: NewMachine(1, states[0], testStart, testCandidacy), round: newRound(states...)}
	v.log = consensus.NewRaftLog(storage.LogBase{Position: logEnd, Voters: v.round.ConfiguredVoters})
	v.ProposeGeneration(&Proposals{}, 10, 20)
	v.StartRound(testStart, testNonce)
	return v
}

func (v *testVoter) getInput() Round {
	v.evaluationCount++
	input := *v.round
	input.Answers = input.Answers[:1:1]
	return input
}

func (v *testVoter) addAnswers() {
	for _, answer := range v.round.Answers[1:] {
		v.AddAnswer(answer)
	}
}

func (v *testVoter) decideAfter(duration time.Duration) *Decision {
	return v.Decide(testStart.Add(duration), &v.log, v.getInput)
}

func TestDecisionHasLogAndCommitIndexOfOneAnswer(t *testing.T) {
	v := startTestVoter(Unproven, Running, Running)
	replaced := &rangelog.Entry{Position: storage.Position{Term: 6, Index: laterPosition.Index}}
	highest, latest := v.round.Answers[1], v.round.Answers[2]
	highest.Term, highest.Last, highest.CommitIndex = 6, replaced.Position, logEnd.Index
	highest.Base.Position, highest.Entries = logEnd, []*rangelog.Entry{replaced}
	latest.Term, latest.Last, latest.CommitIndex = 7, laterPosition, laterPosition.Index
	v.addAnswers()
	require.Nil(t, v.decideAfter(0))
	decision := v.AddChunk(highest)
	require.True(t, decision.IsAdopted)
	require.Equal(t, replaced.Position, decision.Log.GetLast())
	require.Equal(t, storage.HardState{Term: 7, Vote: 1, Commit: logEnd.Index}, decision.Log.HardState)
	require.Equal(t, Decided, v.GetPhase())
}

func TestIntactVoterKeepsLogAndRequiresCommittedPosition(t *testing.T) {
	v := startTestVoter(Intact, Intact, Intact)
	v.round.Answers[1].Last, v.round.HolderReports = laterPosition, listReports(PositionReport{7, laterPosition})
	v.addAnswers()
	require.Equal(t, &Decision{Log: v.log, RequiredPosition: laterPosition}, v.decideAfter(0))
}

func TestRoundIsEvaluatedOnlyAfterInputChanges(t *testing.T) {
	v := startTestVoter(Unproven, Running, silent)
	for index, step := range []struct {
		change func()
		age    time.Duration
	}{{func() {}, 0}, {v.addAnswers, 0}, {v.MarkInputChanged, 0}, {func() {}, testCandidacy * 7 / 8}} {
		step.change()
		for range 10 {
			require.Nil(t, v.decideAfter(step.age))
		}
		require.Equal(t, index+1, v.evaluationCount)
	}
}

func TestAnswersExpireAfterOneCandidacy(t *testing.T) {
	v, end := startTestVoter(Unproven, Running, Running), testStart.Add(testCandidacy)
	require.True(t, v.AcceptsAnswer(end, testNonce))
	require.False(t, v.AcceptsAnswer(end, testNonce+1))
	require.False(t, v.AcceptsAnswer(end+1, testNonce))
	_, isEnded := v.EndExpiredRound(end, v.getInput)
	require.False(t, isEnded)
	blockage, _ := v.EndExpiredRound(end+1, v.getInput)
	require.Equal(t, Blockage{VoterMissing, 2}, blockage)
	require.Equal(t, Idle, v.GetPhase())
}

func TestKnownGenerationSupersedesLogOrEndsRound(t *testing.T) {
	// The log has generation 10, and the proposal is 20.
	for known, expected := range map[Generation]struct {
		isSuperseded bool
		phase        Phase
	}{10: {false, Collecting}, 15: {true, Collecting}, 20: {false, Idle}, 25: {true, Idle}} {
		v := startTestVoter(Unproven, Running, Running)
		require.Equal(t, expected.isSuperseded, v.AddAnswer(&Answer{From: 2, Generations: Generations{1: known}}), "generation %d", known)
		require.Equal(t, expected.phase, v.GetPhase(), "generation %d", known)
	}
}

func TestLateChunkCountsInNextRound(t *testing.T) {
	v := startTestVoter(Unproven, Running, Running)
	target := storage.Position{Term: laterPosition.Term, Index: laterPosition.Index + 1}
	v.round.Answers[2].Last = target
	newChunk := func(base, position storage.Position) *Answer {
		return &Answer{Base: storage.LogBase{Position: base}, Entries: []*rangelog.Entry{{Position: position}}}
	}
	requireRequest := func(expectedLast storage.Position) {
		v.addAnswers()
		require.Nil(t, v.decideAfter(0))
		source, last := v.RequestChunk(testStart, testNonce+1)
		require.EqualValues(t, 3, source)
		require.Equal(t, expectedLast, last)
	}
	requireRequest(logEnd)
	v.EndExpiredRound(testStart.Add(2*testCandidacy), v.getInput)
	require.Equal(t, Idle, v.GetPhase())
	require.True(t, v.AcceptsChunk(testNonce+1))
	require.Nil(t, v.AddChunk(newChunk(logEnd, laterPosition)))
	require.False(t, v.AcceptsChunk(testNonce+1))

	v.StartRound(testStart, testNonce)
	requireRequest(laterPosition)
	require.Equal(t, target, v.AddChunk(newChunk(laterPosition, target)).Log.GetLast())
	require.Equal(t, logEnd, v.log.GetLast())
}

func TestChunksGrowOnlyWhileTheyArriveInTime(t *testing.T) {
	v, now := startTestVoter(Unproven, Running, Running), testStart
	v.round.Answers[2].Last = laterPosition
	v.addAnswers()
	require.Nil(t, v.decideAfter(0))
	var sizes []uint64
	for _, quarterCount := range []time.Duration{0, 1, 1, 1, 1, 1, 3, 1} {
		now = now.Add(quarterCount * testCandidacy / 4)
		v.RequestChunk(now, testNonce)
		sizes = append(sizes, v.GetChunkBytes(1))
	}
	require.Equal(t, []uint64{1, 2, 4, 8, 16, 16, 1, 2}, sizes)
}

func TestGenerationIsRepeatedOnlyAfterLateAnswer(t *testing.T) {
	newAnswer := func(from topology.NodeID, known Generation) *Answer {
		return &Answer{From: from, Generations: Generations{1: known}}
	}
	startNextRound := func(v *testVoter) Generation {
		v.EndExpiredRound(testStart.Add(2*testCandidacy), v.getInput)
		generation := v.ProposeGeneration(&Proposals{LogGeneration: 10, First: 20}, v.GetProposedGeneration(), 0)
		v.StartRound(testStart, testNonce+1)
		return generation
	}
	v := startTestVoter(Unproven, Running, Running)
	require.EqualValues(t, 21, startNextRound(v))

	v = startTestVoter(Unproven, Running, Running)
	require.False(t, v.AddLateAnswer(testNonce, newAnswer(2, 10)))
	require.Zero(t, v.GetAnswerCount())
	require.EqualValues(t, 20, startNextRound(v))
	v.AddAnswer(newAnswer(2, 20))
	require.Equal(t, 1, v.GetAnswerCount())
	v.AddAnswer(newAnswer(3, 20)) // Its first answer is lost, so another disk may have had the generation.
	require.Equal(t, Idle, v.GetPhase())
	require.EqualValues(t, 21, startNextRound(v))

	v = startTestVoter(Unproven, Running, Running)
	v.AddLateAnswer(testNonce, newAnswer(2, 20))
	require.EqualValues(t, 21, startNextRound(v), "after a late rejection")

	v = startTestVoter(Unproven, Running, Running)
	require.True(t, v.AddLateAnswer(testNonce, newAnswer(2, 15)))
	for range maxRoundsPerGeneration - 1 {
		require.EqualValues(t, 20, startNextRound(v))
	}
	require.EqualValues(t, 21, startNextRound(v))
}
