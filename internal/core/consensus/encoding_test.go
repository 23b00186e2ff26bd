package consensus

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

func drawMessage(t testing.TB, random *rand.Rand) Message {
	drawNumber := func() uint64 { return random.Uint64() >> random.IntN(70) }
	m := Message{
		Type: Append, From: topology.NodeID(drawNumber()), To: topology.NodeID(drawNumber()), IsRejected: random.IntN(2) == 0, Term: drawNumber(),
		Position: storage.Position{Term: drawNumber(), Index: drawNumber()}, CommitIndex: drawNumber(), RejectHint: drawNumber(),
	}
	if random.IntN(4) == 0 {
		m.Type, m.Snapshot = Snapshot, &storage.LogBase{Position: storage.Position{Term: drawNumber(), Index: drawNumber()}, Voters: []topology.NodeID{1, 300}}
	}
	for range random.IntN(4) {
		data := [][]byte{
			{}, append([]byte{byte(rangelog.DigestEntry)}, make([]byte, random.IntN(20000))...),
			rangelog.EncodeVoterChange(topology.NodeID(2+random.IntN(2)), []topology.NodeID{1, 2}),
		}[random.IntN(3)]
		decoded, err := rangelog.DecodeEntry(storage.Position{Term: drawNumber(), Index: drawNumber()}, data)
		require.NoError(t, err)
		m.Entries = append(m.Entries, decoded)
	}
	return m
}

// Nodes of wire version 6 use the generated code.
func TestEncodingMatchesGeneratedCode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		m := drawMessage(t, random)
		encoded := m.AppendTo(nil)
		require.Len(t, encoded, m.GetEncodedSize())

		generated := &pb.Message{}
		require.NoError(t, proto.Unmarshal(encoded, generated))
		converted := convertRaftMessage(generated)
		require.Len(t, generated.GetEntries(), len(m.Entries))
		for index, raftEntry := range generated.GetEntries() {
			data := raftEntry.GetData()
			if expected := m.Entries[index].Change; raftEntry.GetType() == pb.EntryConfChange {
				change := &pb.ConfChange{}
				require.NoError(t, proto.Unmarshal(data, change))
				require.EqualValues(t, expected.ChangedVoter, change.GetNodeId())
				require.Equal(t, expected.ChangedVoter == 3, change.GetType() == pb.ConfChangeRemoveNode)
				data = change.GetContext()
			}
			decoded, err := rangelog.DecodeEntry(getEntryPosition(raftEntry), data)
			require.NoError(t, err)
			converted.Entries = append(converted.Entries, decoded)
		}
		require.Equal(t, m, converted)

		generated = buildRaftMessage(&m)
		generated.Entries = buildRaftEntries(m.Entries)
		encoded, err := proto.Marshal(generated)
		require.NoError(t, err)
		decoded, err := DecodeMessage(encoded)
		require.NoError(t, err)
		require.Equal(t, m, decoded)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 8 {
		m := drawMessage(f, random)
		f.Add(m.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if m, err := DecodeMessage(encoded); err == nil && ValidateMessage(&m, m.From, m.To) == nil {
			decoded, err := DecodeMessage(m.AppendTo(nil))
			require.NoError(t, err)
			require.Equal(t, m.AppendTo(nil), decoded.AppendTo(nil))
		}
	})
}
