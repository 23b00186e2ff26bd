package replica

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/memory"
)

var inputSeedCount = flag.Int("seed-count", 60, "number of seeds of each scenario of TestArbitraryInput")

// inputGenerator turns the fuzzer's bytes into input that is near a node's state, since Raft ignores most other input.
// A zero byte selects the valid choice.
type inputGenerator struct {
	*testCluster
	choices []byte
}

func (g *inputGenerator) drawInteger(count int) int {
	if len(g.choices) == 0 {
		return 0
	}
	choice := g.choices[0]
	g.choices = g.choices[1:]
	return int(choice) % count
}

func (g *inputGenerator) isMutated() bool { return g.drawInteger(8) == 7 }

func drawElement[Element any](g *inputGenerator, elements ...Element) Element {
	return elements[g.drawInteger(len(elements))]
}

func (g *inputGenerator) mutateNumber(valid uint64) uint64 {
	if !g.isMutated() {
		return valid
	}
	nextEpoch := lineage.Epoch(1).GetFirstTerm()
	return drawElement(g, valid+1, valid-1, valid+2, valid-2, valid+100, lineage.GetNextTerm(valid, 0, 0), 0, 1,
		drawElement(g, nextEpoch-1, nextEpoch, nextEpoch+valid, math.MaxUint32+1, consensus.MaxLogIndex, math.MaxUint64))
}

func (g *inputGenerator) mutatePosition(valid storage.Position) storage.Position {
	return storage.Position{Term: g.mutateNumber(valid.Term), Index: g.mutateNumber(valid.Index)}
}

func (g *inputGenerator) mutateVoters(valid []topology.NodeID) []topology.NodeID {
	if !g.isMutated() {
		return valid
	}
	voters := make([]topology.NodeID, drawElement(g, 0, 1, 1, 2, 3, field.MaxVoterCount+1))
	for index := range voters {
		voters[index] = topology.NodeID(g.drawInteger(6))
	}
	return voters
}

func (g *inputGenerator) corruptBytes(valid []byte) []byte {
	offset := g.drawInteger(len(valid) + 1)
	prefix, rest := valid[:offset:offset], wire.NewReader(valid[offset:])
	number := rest.ReadUvarint()
	suffix := valid[len(valid)-rest.GetRemainingSize():]
	replacement := drawElement(g, number+1, number-1, 0, uint64(g.drawInteger(256)), math.MaxUint64)
	return drawElement(g, slices.Concat(wire.AppendUvarints(prefix, replacement), suffix), prefix, slices.Concat(valid, suffix))
}

func (g *inputGenerator) mutateBytes(valid []byte) []byte {
	if g.isMutated() {
		return g.corruptBytes(valid)
	}
	return valid
}

// drawBase returns a position of the node's Raft log with its voter set, and the node's term.
func (g *inputGenerator) drawBase(n *testNode) (storage.LogBase, uint64) {
	v := n.getVoter()
	if v == nil {
		return storage.LogBase{Position: n.getReplica().state.Log.GetLast(), Voters: n.getReplica().getVoters()}, n.getReplica().leaderTerm
	}
	return v.log.GetBase(v.log.GetLastIndex() - uint64(min(drawElement(g, 0, 0, 1, 2, 100), v.log.GetLength()))), v.getTerm()
}

func (g *inputGenerator) drawEntries(base storage.LogBase, term uint64) (entries []*rangelog.Entry) {
	for range g.drawInteger(4) {
		base.Position = g.mutatePosition(storage.Position{Term: drawElement(g, term, base.Term), Index: base.Index + 1})
		next, id := &rangelog.Entry{Position: base.Position, Kind: rangelog.EntryKind(g.drawInteger(5))}, topology.NodeID(g.drawInteger(6))
		switch next.Kind {
		case rangelog.CommandEntry:
			next.Data = rangelog.EncodeCommand(rangelog.RequestID{Origin: 9, Sequence: base.Index}, rangelog.Schedule{}, nil, []storage.Write{{Key: []byte("counter")}})
		case rangelog.RosterEntry:
			next.Data = rangelog.EncodeRosterChange([]rangelog.Member{{Node: id, Process: rangelog.ProcessID(g.drawInteger(2))}})
		case rangelog.VoterEntry:
			changed := slices.DeleteFunc(slices.Clone(base.Voters), func(other topology.NodeID) bool { return other == id })
			if len(changed) == len(base.Voters) {
				changed = append(changed, id)
			}
			base.Voters = g.mutateVoters(changed)
			next.Data = rangelog.EncodeVoterChange(id, base.Voters)
		case rangelog.DigestEntry:
			next.Data = []byte{byte(rangelog.DigestEntry)}
		case rangelog.EmptyEntry:
		}
		next.Data = g.mutateBytes(next.Data)
		entries = append(entries, next)
	}
	return entries
}

func (g *inputGenerator) drawRaftMessage(n *testNode) *pb.Message {
	base, term := g.drawBase(n)
	term = drawElement(g, term, term, lineage.GetNextTerm(term, 0, 0))
	position := g.mutatePosition(base.Position)
	m := &pb.Message{
		Type: new(drawElement(g, pb.MsgApp, pb.MsgApp, pb.MsgApp, pb.MsgAppResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgSnap, pb.MsgHeartbeat,
			pb.MsgHeartbeatResp, pb.MsgTimeoutNow, pb.MessageType(g.drawInteger(26)))),
		Term: new(g.mutateNumber(term)), LogTerm: &position.Term, Index: &position.Index, Context: g.mutateBytes(nil),
		Commit: new(g.mutateNumber(base.Index + uint64(g.drawInteger(4)))), Reject: new(g.drawInteger(3) == 2), RejectHint: new(g.mutateNumber(base.Index)),
	}
	if m.GetType() == pb.MsgSnap {
		m.Snapshot = &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: &position.Term, Index: &position.Index, ConfState: buildConfState(g.mutateVoters(base.Voters))}}
		m.Snapshot.Metadata.ConfState.VotersOutgoing = buildConfState(g.mutateVoters(nil)).GetVoters()
		return m
	}
	for _, next := range g.drawEntries(base, term) {
		entryType := pb.EntryType(g.mutateNumber(wire.EncodeBool(next.Kind == rangelog.VoterEntry)))
		m.Entries = append(m.Entries, g.buildRaftEntry(next.Position, entryType, next.Data))
	}
	return m
}

// sendRecoveryAnswers sends one answer in the name of every other voter, which completes a round, and again as the requested chunk.
func (g *inputGenerator) sendRecoveryAnswers(n *testNode) {
	var nonce uint64
	if v := n.getVoter(); v != nil && v.recovery != nil {
		nonce = v.recovery.GetNonce()
	}
	base, term := g.drawBase(drawElement(g, n, g.nodes[0]))
	suffixBase := storage.LogBase{Position: g.mutatePosition(base.Position), Voters: g.mutateVoters(base.Voters)}
	// The indexes may overflow, which a rangelog.Log does not permit.
	entries, last := g.drawEntries(suffixBase, term), suffixBase.Position
	if len(entries) > 0 {
		last = entries[len(entries)-1].Position
	}
	answer := &message.RecoveryAnswer{Nonce: nonce}
	answer.Answer = recovery.Answer{
		Base: suffixBase, Entries: entries,
		State: recovery.State(g.mutateNumber(uint64(recovery.Running))), IsLeader: true, Term: g.mutateNumber(term), Last: g.mutatePosition(last),
		CommitIndex: g.mutateNumber(last.Index), CommittedVoters: g.mutateVoters(base.Voters), LatestVoters: g.mutateVoters(base.Voters),
	}
	n.receiveFromOtherVoters(answer)
	if v := n.getVoter(); v != nil && v.recovery != nil {
		answer.Nonce = v.recovery.GetChunkNonce()
		n.receiveFromOtherVoters(answer)
	}
}

func (n *testNode) receiveFromOtherVoters(answer *message.RecoveryAnswer) {
	for _, from := range n.cluster.nodes[:testVoterCount] {
		if from != n {
			n.receiveRecord(from.id, answer.AppendTo(nil, 0))
		}
	}
}

func (g *inputGenerator) sendVoterRecord(from topology.NodeID, n *testNode) {
	base, term := g.drawBase(n)
	last := g.mutatePosition(base.Position)
	n.receiveRecord(from, g.mutateBytes(drawElement(g,
		message.Durable(last).AppendTo(nil, 0),
		message.Leaderless{Term: g.mutateNumber(term), Last: last, Health: uint8(g.mutateNumber(0))}.AppendTo(nil, 0),
		message.RecoveryQuery{Nonce: 1, Generation: recovery.Generation(g.mutateNumber(1)), Last: last, DurableIndex: g.mutateNumber(last.Index)}.AppendTo(nil, 0),
	)))
}

// runMessages interleaves generated Raft records with real traffic, of which it corrupts that on the channels.
func (g *inputGenerator) runMessages(channels ...transport.Channel) {
	target := g.findNode(drawElement(g, consensus.Follower, consensus.Leader))
	drawElement(g, func() {}, func() { target.getVoter().campaign(false) }, target.startRecoveryRound)()
	for len(g.choices) > 0 {
		n := drawElement(g, target, drawElement(g, g.nodes...))
		from := g.nodes[(int(n.id)+g.drawInteger(len(g.nodes)-1))%len(g.nodes)].id
		switch g.drawInteger(10) {
		case 0:
			g.sendRecoveryAnswers(n)
		case 1:
			g.sendVoterRecord(from, n)
		case 2:
			if !n.isStopped {
				n.submitWrite(func([]byte, bool) {})
			}
		case 3, 4:
			for range drawElement(g, 1, 2, 10) {
				g.runStep()
				if index := g.drawInteger(len(g.messages)+1) - 1; index >= 0 && slices.Contains(channels, g.messages[index].channel) {
					g.messages[index].payload = g.corruptBytes(g.messages[index].payload)
				}
			}
		default:
			n.receiveRaftMessage(from, g.drawRaftMessage(n))
		}
	}
}

func (g *inputGenerator) runRaftChannel() { g.runMessages(transport.RaftChannel) }

// runAllChannels allows Host.Fail, since a holder cannot verify the committed entries and snapshots of its feed source.
func (g *inputGenerator) runAllChannels() {
	g.allowsFailure = true
	if holder := g.nodes[testVoterCount]; g.drawInteger(2) == 1 {
		holder.store = memory.NewStore() // The holder then receives a snapshot.
		g.requireNoError(holder.startEngine())
	}
	g.runMessages(transport.LeaseChannel, transport.RaftChannel, transport.FeedChannel, transport.SnapshotChannel, transport.RequestChannel)
}

// runStoredState restarts nodes from mutated logs and range states.
func (g *inputGenerator) runStoredState() {
	for len(g.choices) > 0 {
		n := drawElement(g, g.nodes...)
		base, term := g.drawBase(n)
		n.editStoredLog(func(stored *storage.RangeLog) {
			if g.drawInteger(2) == 1 {
				stored.Base = storage.LogBase{Position: g.mutatePosition(base.Position), Voters: g.mutateVoters(base.Voters)}
				stored.Base.Index = min(stored.Base.Index, math.MaxUint64-10)
				stored.Entries = consensus.BuildLogEntries(g.drawEntries(stored.Base, term))
			}
			stored.HardState = storage.HardState{
				Term: g.mutateNumber(max(term, stored.Base.Term)), Vote: topology.NodeID(g.drawInteger(6)),
				Commit: g.mutateNumber(stored.Base.Index + uint64(g.drawInteger(len(stored.Entries)+1))),
			}
			stored.Metadata = g.mutateBytes(stored.Metadata)
		})
		isStateMutated := g.drawInteger(3) == 2
		if isStateMutated {
			encoded := g.mutateBytes(rangelog.Metadata{Membership: &rangelog.Membership{Voters: g.mutateVoters(base.Voters)}, Lineage: n.getReplica().state.Lineage.GetPrefix(base.Position)}.Encode())
			update := storage.Update{Applied: g.mutatePosition(base.Position), Metadata: encoded}
			g.requireNoError(n.store.Apply([]storage.Update{drawElement(g, update, update, storage.Update{Clear: true})}))
		}
		mayRefuseStart := isStateMutated || n.isStopped
		if err := n.startEngine(); !mayRefuseStart {
			g.requireNoError(err)
		}
		for range drawElement(g, 0, 10, 150) {
			g.runStep()
		}
	}
}

var inputScenarios = []struct {
	name string
	run  func(*inputGenerator)
}{
	{"RaftChannel", (*inputGenerator).runRaftChannel},
	{"AllChannels", (*inputGenerator).runAllChannels},
	{"StoredState", (*inputGenerator).runStoredState},
}

// runInputScenario continues after the input for the duration of a recovery, an election and a compaction.
func runInputScenario(t *testing.T, scenarioIndex uint8, choices []byte) {
	g := &inputGenerator{newTestCluster(t), choices[:min(len(choices), 2048)]}
	inputScenarios[int(scenarioIndex)%len(inputScenarios)].run(g)
	for range 240 {
		g.runStep()
	}
}

func generateChoices(seed int) []byte {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	choices := make([]byte, 32<<random.IntN(6))
	for index := range choices {
		choices[index] = byte(random.Uint32())
	}
	return choices
}

// TestArbitraryInput requires that no input causes a panic, and that no Raft record or stored state causes Host.Fail.
func TestArbitraryInput(t *testing.T) {
	for scenarioIndex, scenario := range inputScenarios {
		for seed := range *inputSeedCount {
			t.Run(fmt.Sprintf("%s/%d", scenario.name, seed), func(t *testing.T) {
				t.Parallel()
				defer reportPanic(t)
				runInputScenario(t, uint8(scenarioIndex), generateChoices(seed))
			})
		}
	}
}

func FuzzArbitraryInput(f *testing.F) {
	for seed := range 30 {
		f.Add(uint8(seed), generateChoices(seed))
	}
	f.Fuzz(runInputScenario)
}

func buildConfState(voters []topology.NodeID) *pb.ConfState {
	ids := make([]uint64, len(voters))
	for index, id := range voters {
		ids[index] = uint64(id)
	}
	return &pb.ConfState{Voters: ids}
}
