package replica

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/memory"
)

var sampleMembers = []rangelog.Member{{Node: 1, Process: 7, GrantDuration: time.Second}, {Node: 300}}

func FuzzDecodeEntry(f *testing.F) {
	writes := []storage.Write{{Key: []byte("a"), Record: storage.Record{Value: []byte("b"), ExpiresAt: 5, Exists: true}}, {Key: []byte("c")}}
	f.Add(rangelog.EncodeCommand(rangelog.RequestID{Origin: 9, Sequence: 2}, rangelog.Schedule{VisibleAt: 3e6, MaxWait: time.Second}, []byte("+OK\r\n"), writes))
	writes[0].Encoding = 0x91
	f.Add(rangelog.EncodeCommand(rangelog.RequestID{}, rangelog.Schedule{}, nil, writes))
	f.Add(rangelog.EncodeRosterChange(sampleMembers))
	f.Add(rangelog.EncodeVoterChange(2, []topology.NodeID{1, 2}))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := rangelog.DecodeEntry(initialPosition, data)
		if err != nil || decoded.Kind != rangelog.CommandEntry {
			return
		}
		again, err := rangelog.DecodeEntry(initialPosition, rangelog.EncodeCommand(decoded.Request, decoded.Schedule, decoded.Reply, decoded.Writes))
		if err != nil || again.Request != decoded.Request || again.Schedule != decoded.Schedule ||
			!bytes.Equal(again.Reply, decoded.Reply) || !reflect.DeepEqual(again.Writes, decoded.Writes) {
			t.Fatalf("entry %+v is %+v after encoding and decoding, error %v", decoded, again, err)
		}
		d := message.NewDecoder(message.AppendIntent(nil, 0, decoded, 0, 0), 1)
		d.ReadNext()
		announced := d.ReadIntent(d.ReadPosition())
		for _, write := range decoded.Writes {
			if !announced.Keys.HasHash(rangelog.HashKey(write.Key)) {
				t.Fatalf("the intent lacks key %q", write.Key)
			}
		}
	})
}

func FuzzDecodeMetadata(f *testing.F) {
	f.Add(rangelog.Metadata{Membership: &rangelog.Membership{Voters: []topology.NodeID{1, 2}, Roster: sampleMembers}, ConsistentFrom: storage.Position{Term: 2, Index: 4}, Lineage: lineage.Lineage{}.AddTermEnd(initialPosition)}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := rangelog.DecodeMetadata(data); err == nil {
			if again, err := rangelog.DecodeMetadata(decoded.Encode()); err != nil || !reflect.DeepEqual(again, decoded) {
				t.Fatalf("metadata %+v is %+v after encoding and decoding, error %v", decoded, again, err)
			}
		}
	})
}

// isolatedHost is a Host, Network and clock that runs no work and delivers nothing.
type isolatedHost struct{ failure error }

func (*isolatedHost) Run(Queue, func(), func())                             {}
func (*isolatedHost) GetCPUTime() time.Duration                             { return 0 }
func (*isolatedHost) SaveCluster(*topology.Cluster)                         {}
func (h *isolatedHost) Fail(err error)                                      { h.failure = err }
func (*isolatedHost) GetQueuedBytes(topology.NodeID, transport.Channel) int { return 0 }
func (*isolatedHost) Send(topology.NodeID, transport.Channel, []byte)       {}
func (h *isolatedHost) ReadFast() clock.Reading                             { return h.Read() }
func (*isolatedHost) Read() clock.Reading {
	return clock.Reading{Elapsed: clock.Instant(time.Hour), Wall: clock.Unbounded}
}

// FuzzReceive checks that no single peer message stops a holder, or gives it a lease.
func FuzzReceive(f *testing.F) {
	sites := []topology.Site{{Name: "a", Region: "r", IsVoter: true}, {Name: "b", Region: "r"}}
	cluster, err := topology.NewCluster(2, 1, sites, []topology.Node{
		{ID: 1, Name: "a-0", Site: "a", PeerAddress: "a:1", ClientAddress: "a:2", AdminAddress: "a:3"},
		{ID: 2, Name: "b-0", Site: "b", PeerAddress: "b:1", ClientAddress: "b:2", AdminAddress: "b:3"},
	})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(uint8(transport.LeaseChannel), message.Cover{Base: 1, IsPrefixVerified: true}.AppendTo(message.LeaseReply{Sequence: 1, EchoAt: 1e6}.AppendTo(nil), 0))
	f.Add(uint8(transport.LeaseChannel), message.Subscribe{}.AppendTo(message.LeaseRequest{Sequence: 1, Process: 7}.AppendTo(nil), 0))
	f.Add(uint8(transport.SnapshotChannel), (&message.SnapshotChunk{Sequence: 1, Position: storage.Position{Term: 1, Index: 5}}).AppendTo(nil, 0))
	f.Add(uint8(transport.RaftChannel), message.RecoveryQuery{Nonce: 1, Generation: 1, Last: initialPosition}.AppendTo(nil, 0))
	nextEntry := &rangelog.Entry{Position: storage.Position{Term: 1, Index: 2}}
	f.Add(uint8(transport.FeedChannel), message.FeedEntry{Entry: nextEntry, PrecedingTerm: 1}.AppendTo(message.FeedHeader{}.AppendTo(nil), 0))
	f.Add(uint8(transport.RequestChannel), message.Forward{Hop: message.FromSite, Timeout: time.Second}.AppendTo(nil, 0))
	f.Fuzz(func(t *testing.T, channel uint8, payload []byte) {
		host := &isolatedHost{}
		engine, err := newEngine(Options{
			NodeID: 2, Cluster: cluster, Shard: cluster.ListShards(1)[0], LeasePeriod: 2 * time.Second, MemoryBytes: 1 << 30, Clock: host, Random: rand.New(rand.NewPCG(1, 2)),
			Network: host, Store: memory.NewStore(), Log: memory.NewLog(), Changes: changelog.NewLog(cluster.RangeCount, make([]byte, 1<<12), nil), Host: host, Logger: slog.New(slog.DiscardHandler),
		}, storedRanges{})
		if err != nil {
			t.Fatal(err)
		}
		engine.getReplica(0).resetState(initialPosition, rangelog.Metadata{Membership: &rangelog.Membership{Voters: []topology.NodeID{1}}})
		engine.Advance()
		engine.getPeer(1).holderStream.state = lease.NewStream(0)
		engine.Receive(1, transport.Channel(channel), payload)
		engine.Advance()
		if leasedCount := engine.GetStatus().LeasedRangeCount; host.failure != nil || leasedCount != 0 {
			t.Fatalf("the failure is %v and %d ranges are leased, expected none of either", host.failure, leasedCount)
		}
	})
}

func (*isolatedHost) SaveSettings(*settings.Settings) {}
