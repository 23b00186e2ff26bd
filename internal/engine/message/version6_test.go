package message

import (
	"encoding/hex"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/storage"
)

// encodeVersion6Records returns one record of each kind that wire version 6 has, with only that version's fields set.
func encodeVersion6Records(t *testing.T) map[string][]byte {
	const rangeID, millisecond = rangeCount - 1, clock.Instant(time.Millisecond)
	position, id, payload := storage.Position{Term: 1 << 40, Index: 77}, rangelog.RequestID{Origin: 1<<63 + 1, Sequence: 9}, []byte("payload")
	write := storage.Write{Key: []byte("key"), Record: storage.Record{Value: []byte("value"), Version: 6, ExpiresAt: 1.8e12, Exists: true}}
	entry, err := rangelog.DecodeEntry(position, rangelog.EncodeCommand(id, rangelog.Schedule{VisibleAt: 1.8e18, MaxWait: time.Second}, payload, []storage.Write{write}))
	require.NoError(t, err)
	rosterEntry := &rangelog.Entry{Kind: rangelog.RosterEntry, Change: &rangelog.MembershipChange{Members: []rangelog.Member{{Node: 1, Process: 2, GrantDuration: time.Second}}}}
	voterEntry := &rangelog.Entry{Kind: rangelog.VoterEntry, Change: &rangelog.MembershipChange{Voters: []topology.NodeID{1, 2, 3}}}
	rosterEntry.Position, voterEntry.Position = position, position
	chunk := &SnapshotChunk{Token: 1, Sequence: 2, Position: position, AfterIndex: 3, TombstoneFloor: 4, Metadata: []byte{5}, IsLast: true}
	chunk.AddWrite(&write)
	raftRecord := AppendRaft(nil, rangeID, &consensus.Message{Type: consensus.Append, From: 1, To: 2, Term: position.Term})
	cluster := &topology.Cluster{
		Version: 3, RangeCount: 4, CopiesPerSite: 1, Sites: []topology.Site{{Name: "a", Region: "b", IsVoter: true}},
		Nodes: []topology.Node{{ID: 2, Name: "c", Site: "a", PeerAddress: "h:1", ClientAddress: "h:2", AdminAddress: "h:3"}},
	}
	return map[string][]byte{
		"LeaseRequest": LeaseRequest{Token: 1, Sequence: 2, SentAt: 3 * millisecond, ConfirmedAt: 4 * millisecond, Process: 5}.AppendTo(nil),
		"LeaseReply":   LeaseReply{Token: 1, Sequence: 2, SentAt: 3 * millisecond, EchoAt: 9 * millisecond, GrantAt: 5 * millisecond}.AppendTo(nil),
		"StreamReset":  StreamReset(1 << 63).AppendTo(nil),
		"HolderReport": HolderReport{
			RankIncrease: 9, GrantDuration: 2 * time.Second, RoundTrip: 3 * time.Second, Lead: 4 * time.Second,
			IsLagging: true, IsCongested: true, Demand: 5, SnapshotBytes: 6, FeedOffset: 7, ClockSentAt: 8,
		}.AppendTo(nil),
		"Subscribe":   Subscribe{Flags: IsVoterFlag, Report: CopyReport{Position: position, Term: 1 << 41, Generation: 3}}.AppendTo(nil, rangeID),
		"Unsubscribe": UnsubscribeKind.AppendTo(nil, rangeID),
		"Acknowledge": Acknowledge(position).AppendTo(nil, rangeID),
		"Follow":      Follow{Committed: position, StoredIndex: 5}.AppendTo(nil, rangeID),
		"Unfollow":    UnfollowKind.AppendTo(nil, rangeID),
		"VoterReport": VoterReport{
			RankIncrease: 11, Health: 2, BatchingLevel: 3, FollowerCount: 4, Window: 5, UtilizationPercent: 6,
			IsCongested: true, HasQueuedWrites: true, MaxHolderRoundTrip: time.Second,
			Clock: clock.Exchange{SentAt: 7, HoldTime: 8, LatestAtRequest: 9, EarliestAtReply: 10, HasSource: true},
		}.AppendTo(nil),
		"Cover":           Cover{Base: 2, Epoch: 3, IsPrefixVerified: true}.AppendTo(nil, rangeID),
		"Uncover":         UncoverKind.AppendTo(nil, rangeID),
		"KeyIntent":       AppendIntent(nil, rangeID, entry, 1, 2),
		"RosterIntent":    AppendIntent(nil, rangeID, rosterEntry, 1, 2),
		"VoterIntent":     AppendIntent(nil, rangeID, voterEntry, 1, 2),
		"Release":         Release(300).AppendTo(nil, rangeID),
		"Leader":          Leader{Term: 1, Node: 2}.AppendTo(nil, rangeID),
		"SnapshotPending": SnapshotPending(position).AppendTo(nil, rangeID),
		"Digest":          Digest{Position: position, Hash: 1 << 63}.AppendTo(nil, rangeID),
		"Epoch":           Epoch{Number: 3}.AppendTo(nil, rangeID),
		"Blockage":        Blockage{Cause: recovery.HistoryConflict, Node: 20}.AppendTo(nil, rangeID),
		"Raft":            raftRecord,
		"GrantAges":       GrantAges{{Process: 2, Age: time.Second}}.AppendTo(nil),
		"Durable":         Durable(position).AppendTo(nil, rangeID),
		"Leaderless":      Leaderless{Term: 2, Last: position, Health: 3, ReachesLeader: true}.AppendTo(nil, rangeID),
		"RecoveryQuery":   RecoveryQuery{Nonce: 1, Epoch: 2, Generation: 3, Last: position, DurableIndex: 4}.AppendTo(nil, rangeID),
		"RecoveryAnswer": (&RecoveryAnswer{Nonce: 3, Answer: recovery.Answer{
			State: recovery.Running, IsLeader: true, Term: 4, CommitIndex: 5, Last: position, HighestCommitted: storage.Position{Term: 6, Index: 7},
			CommittedVoters: []topology.NodeID{8}, LatestVoters: []topology.NodeID{9}, Generations: recovery.Generations{10: 11}, ConfigurationRank: 12,
			Base: storage.LogBase{Position: storage.Position{Term: 13, Index: 14}, Voters: []topology.NodeID{15}}, Entries: []*rangelog.Entry{entry},
		}}).AppendTo(nil, rangeID),
		"FeedHeader":    FeedHeader{Token: 1, Offset: 2, CompleteAt: 3 * millisecond}.AppendTo(nil),
		"FeedEntry":     FeedEntry{Entry: entry, PrecedingTerm: 5}.AppendTo(nil, rangeID),
		"SnapshotChunk": chunk.AppendTo(nil, rangeID),
		"Configuration": AppendConfiguration(nil, cluster),
		"Proposal": (&Proposal{
			RequestID: id, OriginNode: 2, Previous: 3, AfterIndex: 4, IsResent: true, RelayCount: 5, Age: time.Second, Payload: payload,
		}).AppendTo(nil, rangeID),
		"Refusal":      Refusal{RequestID: id}.AppendTo(nil, rangeID),
		"Forward":      Forward{RequestID: id, Hop: FromRemoteSite, Timeout: time.Second, OldestPredecessor: 3, Payload: payload}.AppendTo(nil, rangeID),
		"ForwardReply": ForwardReply{RequestID: id, Outcome: Uncertain, Reply: payload}.AppendTo(nil, rangeID),
	}
}

// testdata/version6.txt has the output of the release with wire version 6, so it never changes. A later version may
// only append fields to a record's body.
func TestRecordsKeepTheBytesOfWireVersion6(t *testing.T) {
	records := encodeVersion6Records(t)
	content, err := os.ReadFile("testdata/version6.txt")
	require.NoError(t, err)
	require.Len(t, records, strings.Count(string(content), "\n"))
	for line := range strings.Lines(string(content)) {
		name, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		expected, err := hex.DecodeString(digits)
		require.NoError(t, err)
		if name == "Follow" {
			expected[len(expected)-1] = 0 // The timestamp, for which version 6 also sends 0.
		}
		var bodySize int
		replaceBody(expected, func(body []byte) []byte { bodySize = len(body); return body })
		require.Equal(t, expected, replaceBody(records[name], func(body []byte) []byte { return body[:min(bodySize, len(body))] }), name)
	}
}
