package consensus

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

var seedCount = flag.Int("seed-count", 200, "number of random runs of TestNodeMatchesReference")

// The two implementations measure an append differently, so it has either one entry or all.
const minAppendBytes, maxAppendBytes = 1, 1 << 20

// pairedVoter gives the same input to a Node and to a referenceNode.
type pairedVoter struct {
	node      *Node
	reference *referenceNode
	writes    []pairedWrite // In progress, oldest first.
	durable   VoterLog
	isCutOff  bool
	isStalled bool // Its input accumulates without a Ready.
}

type pairedWrite struct {
	responses          Responses
	referenceResponses []*pb.Message
	log                VoterLog
}

// differentialRun is a group whose network loses, repeats and reorders messages, and whose voters crash and change.
type differentialRun struct {
	t           *testing.T
	random      *rand.Rand
	appendBytes int
	voters      [7]pairedVoter // Some are outside the voter set.
	network     []Message
	entries     map[storage.Position]*rangelog.Entry
	// committedTerms has the term of each index that any voter has applied.
	committedTerms map[uint64]uint64
}

func TestNodeMatchesReference(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run := newDifferentialRun(t, uint64(seed))
			for range 6000 {
				run.runStep()
			}
		})
	}
}

func newDifferentialRun(t *testing.T, seed uint64) *differentialRun {
	r := &differentialRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), entries: map[storage.Position]*rangelog.Entry{}, committedTerms: map[uint64]uint64{}}
	r.appendBytes = []int{minAppendBytes, maxAppendBytes}[seed%2]
	voters := []topology.NodeID{1, 2, 3, 4, 5}[:1+r.random.IntN(5)]
	for index := range r.voters {
		v := &r.voters[index]
		v.durable = NewRaftLog(storage.LogBase{Position: storage.Position{Term: 1, Index: 1}, Voters: voters})
		v.durable.HardState = storage.HardState{Term: 1, Commit: 1}
		r.restartVoter(v, topology.NodeID(index+1))
	}
	return r
}

func cloneLog(log *VoterLog) VoterLog {
	cloned := *log
	cloned.DropSuffix(cloned.GetLastIndex())
	return cloned
}

func (r *differentialRun) restartVoter(v *pairedVoter, id topology.NodeID) {
	var err error
	v.node, v.writes = NewNode(id, new(cloneLog(&v.durable)), r.appendBytes), nil
	v.reference, err = newReferenceNode(id, new(cloneLog(&v.durable)), r.appendBytes, r.entries)
	require.NoError(r.t, err)
}

func requireSame[Value any](t *testing.T, name string, expected, actual Value) {
	if !reflect.DeepEqual(expected, actual) {
		require.Equal(t, expected, actual, name)
	}
}

func (r *differentialRun) runStep() {
	v := &r.voters[r.random.IntN(len(r.voters))]
	switch draw := r.random.IntN(1000); {
	case draw < 430 && len(r.network) > 0:
		v = r.deliverMessage()
	case draw < 620:
		r.completeWrites(v)
	case draw < 970 && v.isStalled:
	case draw < 860:
		r.takeReady(v)
	case draw < 940:
		r.proposeEntries(v)
	case draw < 970:
		r.sendHeartbeats(v)
	case draw < 985:
		r.compactLog(v)
	default:
		r.injectFault(v)
	}
	requireSame(r.t, "status", v.reference.getStatus(), v.node.GetStatus())
	var followers []Progress
	v.node.VisitFollowers(func(p Progress) { followers = append(followers, p) })
	requireSame(r.t, "progress", v.reference.listFollowers(), followers)
}

func (r *differentialRun) injectFault(v *pairedVoter) {
	status, log := v.node.GetStatus(), v.reference.log
	hasLeader := slices.ContainsFunc(r.voters[:], func(other pairedVoter) bool { return other.node.role == Leader && !other.isCutOff })
	switch draw := r.random.IntN(16); {
	case draw < 2 || !hasLeader:
		term := status.Term + 1 + r.random.Uint64N(2)
		v.node.StartCampaign(term)
		v.reference.raiseTerm(term - 1)
		require.NoError(r.t, v.reference.Campaign())
	case draw < 4:
		term := status.Term + r.random.Uint64N(5)/4
		v.node.RaiseTerm(term)
		v.reference.raiseTerm(term)
	case draw < 6:
		r.restartVoter(v, v.node.id)
	case draw < 8 && status.Role != Leader:
		r.takeReady(v)
		if last := log.GetLast(); r.committedTerms[last.Index] == last.Term {
			v.node.RaiseCommitIndex(last.Index, status.Leader)
			v.reference.stepMessage(&Message{Type: Heartbeat, From: status.Leader, Term: log.HardState.Term, CommitIndex: last.Index})
		}
	default:
		v.isCutOff, v.isStalled = r.random.IntN(4) == 0, r.random.IntN(6) == 0
	}
}

func (r *differentialRun) deliverMessage() *pairedVoter {
	index := 0
	if r.random.IntN(10) == 0 {
		index = r.random.IntN(len(r.network))
	}
	m := r.network[index]
	if r.network = slices.Delete(r.network, index, index+1); r.random.IntN(20) == 0 {
		r.network = append(r.network, m)
	}
	v := &r.voters[m.To-1]
	if !v.isCutOff && !r.voters[m.From-1].isCutOff && r.random.IntN(30) != 0 {
		v.node.StepMessage(&m)
		v.reference.stepMessage(&m)
	}
	return v
}

func (r *differentialRun) takeReady(v *pairedVoter) {
	for {
		ready, hasOutput := v.node.TakeReady(nil)
		expected, expectedResponses, hasExpectedOutput := v.reference.takeReady()
		if !hasOutput && !hasExpectedOutput {
			return
		}
		write := pairedWrite{ready.Responses, expectedResponses, cloneLog(v.reference.log)}
		requireSame(r.t, "absence of responses", len(expectedResponses) == 0, ready.Responses.IsEmpty())
		if ready.NeedsWrite || len(expectedResponses) > 0 {
			v.writes = append(v.writes, write)
		}
		if ready.Responses = (Responses{}); len(ready.Entries) == 0 {
			ready.Entries = nil
		}
		if !hasOutput { // The library has an empty batch for the response to a heartbeat without a sender.
			ready.AppliedIndex = v.node.appliedIndex
		}
		requireSame(r.t, "ready", expected, ready)
		log := v.node.log.reported
		requireSame(r.t, "log", []any{write.log.HardState, write.log.GetLast(), write.log.LatestVoters}, []any{log.HardState, log.GetLast(), log.LatestVoters})
		position := log.GetPosition(ready.AppliedIndex)
		if term, isKnown := r.committedTerms[position.Index]; isKnown {
			requireSame(r.t, "term of a committed entry", term, position.Term)
		}
		r.committedTerms[position.Index], r.network = position.Term, append(r.network, ready.Messages...)
	}
}

func (r *differentialRun) completeWrites(v *pairedVoter) {
	count := min(len(v.writes), 1+r.random.IntN(3))
	for _, write := range v.writes[:count] {
		messages, _ := v.node.CompleteWrite(&write.responses, nil)
		requireSame(r.t, "responses", v.reference.completeWrite(write.referenceResponses), messages)
		v.durable, r.network = write.log, append(r.network, messages...)
	}
	v.writes = v.writes[count:]
}

func (r *differentialRun) proposeEntries(v *pairedVoter) {
	r.takeReady(v)
	log, entries := v.reference.log, make([]*rangelog.Entry, 1+r.random.IntN(3))
	if r.random.IntN(300) == 0 {
		entries = make([]*rangelog.Entry, maxInflightCount+10)
	}
	for index := range entries {
		data := buildData(1)
		if index == 0 && r.random.IntN(4) == 0 {
			data = r.drawVoterChange(log.LatestVoters)
		}
		proposed, err := rangelog.DecodeEntry(storage.Position{Term: log.HardState.Term, Index: log.GetLastIndex() + 1 + uint64(index)}, data)
		require.NoError(r.t, err)
		if entries[index] = proposed; v.node.role == Leader {
			r.entries[proposed.Position] = proposed
		}
	}
	v.node.ProposeEntries(entries)
	v.reference.proposeEntries(entries)
}

func (r *differentialRun) drawVoterChange(voters []topology.NodeID) []byte {
	changed := topology.NodeID(1 + r.random.IntN(len(r.voters)))
	if departing, _ := rangelog.GetSwappedVoters(voters); departing != 0 {
		changed = departing
	}
	others := slices.DeleteFunc(slices.Sorted(slices.Values(voters)), func(id topology.NodeID) bool { return id == changed })
	switch {
	case len(others) == 0 || len(others) == len(voters) && len(voters) > 5:
		return buildData(1)
	case len(others) < len(voters):
		return rangelog.EncodeVoterChange(changed, others)
	case rangelog.CanBecomeJoint(voters) && r.random.IntN(2) == 0:
		return rangelog.EncodeVoterChange(changed, rangelog.NewJointVoters(voters, voters[r.random.IntN(len(voters))], changed))
	default:
		return rangelog.EncodeVoterChange(changed, slices.Sorted(slices.Values(append(others, changed))))
	}
}

func (r *differentialRun) sendHeartbeats(v *pairedVoter) {
	if r.takeReady(v); v.node.role == Leader {
		v.node.VisitFollowers(func(p Progress) {
			state := v.node.hardState
			r.network = append(r.network, Message{Type: Heartbeat, From: v.node.id, To: p.Follower, Term: state.Term, CommitIndex: min(p.MatchIndex, state.Commit)})
		})
	}
}

func (r *differentialRun) compactLog(v *pairedVoter) {
	for _, log := range []*VoterLog{v.node.log.reported, v.reference.log} {
		base := log.GetBase(v.reference.appliedIndex)
		log.DropPrefix(base.Index)
		log.BaseVoters = base.Voters
	}
}
