package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/storage"
)

const rangeCount = 1000

// sample is an encoded record, whose fields all differ, with its decoder.
type sample struct {
	expected any
	encoded  []byte
	decode   func(*Decoder) any
}

func newSample[T any](value T, decode func(*Decoder) T) sample {
	s := sample{expected: value, decode: func(d *Decoder) any { return decode(d) }}
	switch record := any(value).(type) {
	case Record:
		s.encoded = record.AppendTo(nil, rangeCount-1)
	case interface{ AppendTo([]byte) []byte }:
		s.encoded = record.AppendTo(nil)
	}
	return s
}

func listSamples() []sample {
	const millisecond = clock.Instant(time.Millisecond)
	position, id, large := storage.Position{Term: 1 << 40, Index: 77}, rangelog.RequestID{Origin: 1<<63 + 1, Sequence: 9}, make([]byte, 20_000)
	entry, _ := rangelog.DecodeEntry(position, rangelog.EncodeCommand(id, rangelog.Schedule{}, large, nil))
	chunk := &SnapshotChunk{Token: 1, Sequence: 2, Position: position, AfterIndex: 3, TombstoneFloor: 4, Metadata: []byte{5}, IsLast: true}
	chunk.AddWrite(&storage.Write{Key: []byte("a"), Record: storage.Record{Value: large, Version: 6, Exists: true}})
	return []sample{
		newSample(LeaseRequest{1, 2, 3 * millisecond, 4 * millisecond, 5}, (*Decoder).ReadLeaseRequest),
		newSample(HolderReport{1, 2 * time.Second, 3 * time.Second, 4 * time.Second, true, false, true, 5, 6, 7, 8}, (*Decoder).ReadHolderReport),
		newSample(PromiseTime{VisibleAt: 9e6, MaxWait: 2e6}, func(d *Decoder) PromiseTime { return PromiseTime(d.ReadPromiseTime()) }),
		newSample(KeySample{Weight: 256, Key: 0xfedcba98}, (*Decoder).ReadKeySample),
		newSample(Space{WriteBytes: 1 << 20, DeletionBytes: 5 << 20, IsPaused: true}, (*Decoder).ReadSpace),
		newSample(Refusal{rangelog.RequestID{Origin: 7, Sequence: 9}, Shortage{Node: 3, Resource: 1, IsTransient: true}}, (*Decoder).ReadRefusal),
		newSample(Pauses{Level: 2, Total: 400 * time.Millisecond}, (*Decoder).ReadPauses),
		newSample(Steal{40, time.Second, true}, (*Decoder).ReadSteal),
		newSample(LoadReport{65, time.Second, 300}, (*Decoder).ReadLoadReport),
		newSample(Subscribe{IsVoterFlag, CopyReport{position, 1 << 41, 3, lineage.Ancestry{1 << 50}}}, (*Decoder).ReadSubscribe),
		newSample(SilentVoters{3, 300}, (*Decoder).ReadSilentVoters),
		newSample(RegionRelays{3, 300}, (*Decoder).ReadRegionRelays),
		newSample(RelayFollow{Term: 1 << 50, Index: 7}, func(d *Decoder) RelayFollow { return RelayFollow(d.ReadPosition()) }),
		newSample(ReleasedTerm(1<<50), func(d *Decoder) ReleasedTerm { return ReleasedTerm(d.ReadNumber()) }),
		newSample(Follow{position, 5, 1 << 50, 3}, (*Decoder).ReadFollow),
		newSample(LeaseReply{1, 2, 3 * millisecond, 9 * millisecond, 5 * millisecond, 1 << 50, 2 * millisecond}, (*Decoder).ReadLeaseReply),
		newSample(VoterReport{1, 2, 3, 4, 5, 6, true, false, true, time.Second, clock.Exchange{
			SentAt: 7, HoldTime: 8, LatestAtRequest: 9, EarliestAtReply: -10, HasSource: true,
		}, 500, time.Second}, (*Decoder).ReadVoterReport),
		newIntentRunSample(),
		newSample(Cover{2, 3, true, 1 << 50}, (*Decoder).ReadCover),
		newSample(Epoch{2, lineage.Ancestry{1 << 50, 2 << 50}, 3 << 50}, (*Decoder).ReadEpochRecord),
		newSample(Leader{1, 2}, (*Decoder).ReadLeader),
		newSample(Digest{position, 1 << 63}, (*Decoder).ReadDigest),
		newSample(GrantAges{{Process: 1, Age: time.Second}}, (*Decoder).ReadGrantAges),
		newSample(Leaderless{2, position, 3, true}, (*Decoder).ReadLeaderless),
		newSample(RecoveryQuery{1, 2, 3, position, 4, 500}, (*Decoder).ReadRecoveryQuery),
		newSample(&RecoveryAnswer{1, recovery.Answer{
			From: 2, State: recovery.Running, IsLeader: true, Term: 4, CommitIndex: 5, Last: position, HighestCommitted: storage.Position{Term: 6, Index: 7},
			CommittedVoters: []topology.NodeID{8}, LatestVoters: []topology.NodeID{9}, Generations: recovery.Generations{10: 11}, ConfigurationRank: 12,
			Base: storage.LogBase{Voters: []topology.NodeID{13}}, Entries: []*rangelog.Entry{entry}, LongestCandidacy: time.Second,
		}, lineage.Ancestry{1 << 50}}, func(d *Decoder) *RecoveryAnswer { return d.ReadRecoveryAnswer(2) }),
		newSample(SettingsTimestamp(1<<50), (*Decoder).ReadSettingsTimestamp),
		newSample(Probe{IsReply: true, ProcessID: 1 << 63, SentAt: 1 << 50}, (*Decoder).ReadProbe),
		newSample(Settings(large), (*Decoder).ReadSettings),
		newSample(FeedHeader{1, 2, 3 * millisecond}, (*Decoder).ReadFeedHeader),
		newSample(FeedEntry{entry, 5}, (*Decoder).ReadFeedEntry),
		newSample(UncommittedEntry{entry}, (*Decoder).ReadUncommittedEntry),
		newSample(chunk, func(d *Decoder) *SnapshotChunk { decoded, _ := d.ReadSnapshotChunk(); return decoded }),
		newSample(&Proposal{id, 2, 3, 4, true, 6, 5, time.Second, large, Deadline{millisecond, time.Second, 1 << 50}, Arrival{1 << 41, 7}, 1000 * millisecond, Submission{time.Second, 1 << 63, 2, true, false}}, func(d *Decoder) *Proposal { return new(d.ReadProposal()) }),
		newSample(&Proposal{RequestID: id, Payload: large, Arrival: Arrival{1 << 41, 7}, SentAt: 1000 * millisecond, Submission: Submission{WaitTime: time.Second}}, func(d *Decoder) *Proposal { return new(d.ReadProposal()) }),
		newSample(Forward{id, FromRemoteSite, time.Second, 3, large, 1 << 50, Deadline{millisecond, time.Second, 1 << 50}, clock.Interval{Earliest: 8, Latest: 9}, Submission{time.Second, 1 << 63, 2, true, false}}, (*Decoder).ReadForward),
		newSample(Forward{RequestID: id, Hop: FromSite, Payload: large, Submission: Submission{SequenceID: 1, IsPredecessorRefused: true}}, (*Decoder).ReadForward),
		newSample(Forward{RequestID: id, Hop: FromSite, Payload: large, ReadTime: clock.Interval{Earliest: 1 << 60, Latest: 1<<60 + 5}, Submission: Submission{WaitTime: time.Second}}, (*Decoder).ReadForward),
		newSample(ForwardRenewal{id, Deadline{millisecond, time.Second, 1 << 50}}, (*Decoder).ReadForwardRenewal),
		newSample(ForwardReply{id, Uncertain, large}, (*Decoder).ReadForwardReply),
	}
}

// replaceBody returns the record with the body that edit returns.
func replaceBody(encoded []byte, edit func([]byte) []byte) []byte {
	reader := wire.NewReader(encoded)
	return wire.AppendBytes(wire.AppendUvarints([]byte{reader.ReadUint8()}, reader.ReadUvarint()), edit(reader.ReadBytes()))
}

func TestRecordsDecodeWithAndWithoutLaterFields(t *testing.T) {
	for _, s := range listSamples() {
		extended := replaceBody(s.encoded, func(body []byte) []byte { return append(body, 0xff, 0xff) })
		d := NewDecoder(append(extended, s.encoded...), rangeCount)
		for range 2 {
			require.True(t, d.ReadNext(), "%T", s.expected)
			require.Equal(t, s.expected, s.decode(&d))
		}
		require.False(t, d.ReadNext())
		require.True(t, d.IsValid())
	}
}

func TestTruncatedBodyIsMalformed(t *testing.T) {
	for _, s := range listSamples() {
		truncated := replaceBody(s.encoded, func(body []byte) []byte { return body[:len(body)-1] })
		d := NewDecoder(append(truncated, s.encoded...), rangeCount)
		require.True(t, d.ReadNext())
		s.decode(&d)
		require.False(t, d.IsValid() || d.ReadNext(), "%T", s.expected)
	}
}

func FuzzDecoder(f *testing.F) {
	decoders := map[Kind]func(*Decoder) any{}
	for _, s := range listSamples() {
		decoders[Kind(s.encoded[0])] = s.decode
		f.Add(s.encoded[:min(len(s.encoded), 200)])
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		for d := NewDecoder(payload, rangeCount); d.ReadNext(); {
			require.Less(t, int(d.Range), rangeCount)
			if decode := decoders[d.Kind]; decode != nil {
				decode(&d)
			} else {
				d.ReadIntent(d.ReadPosition())
			}
		}
	})
}

// The record of wire version 9 has no body, like that of the zero value.
func TestUnverifiedSettingsHaveOptionalBody(t *testing.T) {
	require.Equal(t, UnverifiedSettingsKind.AppendTo(nil, 0), UnverifiedSettings{}.AppendTo(nil))
	for _, expected := range []UnverifiedSettings{{}, {HasStartedIntact: true}} {
		d := NewDecoder(expected.AppendTo(nil), rangeCount)
		require.True(t, d.ReadNext())
		require.Equal(t, expected, d.ReadUnverifiedSettings())
		require.True(t, d.IsValid())
	}
}
