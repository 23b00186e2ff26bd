package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// maxRecordLifetime is the time after which a range with a leader has removed a deduplication record.
const maxRecordLifetime = 95 * time.Second

// recordedCall increments the counter of its session under a deduplication record.
type recordedCall struct {
	session  int
	sequence uint64
	keyspace topology.KeyspaceID
	// repeatCount further increments make the call a pipeline.
	repeatCount int
}

// startCall returns the reply, which is empty until the attempt has ended.
func (s *simulation) startCall(id topology.NodeID, call recordedCall) (reply *string) {
	request, err := command.ParseCall(2, &command.Call{
		RecordKey: keyvalue.NewDeduplicationKey("", fmt.Append(nil, call.session)), Sequence: call.sequence, Keyspace: call.keyspace, IsPipeline: call.repeatCount > 0,
	}, nil, slices.Repeat([][][]byte{bytes.Fields(fmt.Appendf(nil, "INCR {calls}%d", call.session))}, 1+call.repeatCount))
	s.requireNoError(err)
	p, reply := s.getNode(id).process, new(string)
	p.callEngine(localSource, func() { p.engine.Submit(request, func(encoded []byte, _ bool) { *reply = string(encoded) }) })
	return reply
}

// requireCallReply repeats the call until it has an outcome.
func (s *simulation) requireCallReply(id topology.NodeID, call recordedCall, expected string) {
	for {
		reply := s.startCall(id, call)
		s.runUntil(func() bool { return *reply != "" })
		if class := protocol.ClassifyReply([]byte(*reply)); class.IsTransient() || class == protocol.Uncertain {
			s.runFor(100 * time.Millisecond)
		} else if *reply == expected {
			return
		} else {
			s.failf("wrong-call-reply", "%+v at node %d has the reply %q, expected %q", call, id, *reply, expected)
		}
	}
}

func formatCallReply(total int) string { return fmt.Sprintf("*1\r\n:%d\r\n", total) }

func (s *simulation) requireRecordCount(expected int64) {
	for _, n := range s.nodes {
		if count := n.disk.store.CountKeys(0) - n.disk.store.CountOrdinaryKeys(0); count != expected {
			s.failf("wrong-record-count", "node %d stores %d deduplication records, expected %d", n.id, count, expected)
		}
	}
}

// requireStreamedIncrements requires that the change stream after cursor has each value of the counter of session 0, up to total.
func (s *simulation) requireStreamedIncrements(id topology.NodeID, cursor changestream.Progress, total int) {
	follower, count, lastIndex := newChangeFollower(s.getNode(id).process, cursor), 0, cursor.Index
	follower.StartRound(false)
	for isRoundEnd := false; !isRoundEnd; {
		frame, isEnd, err := follower.ReadFrame()
		s.requireNoError(err)
		for _, change := range frame.Changes {
			if string(change.Key) != "{calls}0" {
				continue
			}
			if count++; string(change.Value) != fmt.Sprint(count) || change.Index <= lastIndex {
				s.failf("stream-gap", "node %d sends %+v, expected the value %d after index %d", id, change, count, lastIndex)
			}
			lastIndex = change.Index
		}
		isRoundEnd = isEnd
	}
	if count != total {
		s.failf("stream-gap", "node %d sends %d increments, expected %d", id, count, total)
	}
}

var deduplicationScenarios = []scenario{
	{"pipeline-streams-each-write-through-failover", 3, 1, nil, func(s *simulation) {
		s.requireCallReply(4, recordedCall{session: 1, sequence: 1}, formatCallReply(1))
		s.runFor(time.Second)
		heads, _ := s.getNode(4).process.changes.CopyHeads(nil)
		cursor := changestream.Progress{RangeCursor: changestream.RangeCursor{Term: heads[0].Term, Index: heads[0].Index}}
		first, second := recordedCall{sequence: 1, repeatCount: 2}, recordedCall{sequence: 2, repeatCount: 2}
		s.startCall(4, first) // The two attempts can share a batch.
		s.requireCallReply(4, first, "*3\r\n:1\r\n:2\r\n:3\r\n")
		s.startCall(4, second)
		s.runFor(s.drawDuration(0, 200*time.Millisecond))
		s.crashNode(s.getNode(1))
		s.requireCallReply(4, second, "*3\r\n:4\r\n:5\r\n:6\r\n")
		s.runFor(time.Second)
		s.requireStreamedIncrements(4, cursor, 6)
	}},
	{"record-survives-snapshot-restart-and-election", 3, 0, useSnapshots, func(s *simulation) {
		call := recordedCall{sequence: 1}
		s.isolateNode(2)
		s.requireCallReply(1, call, formatCallReply(1))
		s.repeatWrites(1, 2*time.Second)
		s.healLinks()
		s.waitUntilServing()
		s.crashNode(s.getNode(3))
		s.startNode(s.getNode(3))
		s.waitUntilServing()
		s.crashNode(s.getNode(1))
		s.requireCallReply(2, call, formatCallReply(1))
		s.requireCallReply(3, recordedCall{sequence: 2}, formatCallReply(2))
		s.requireCallReply(2, call, protocol.ReplySessionReused)
		s.requireCallReply(2, recordedCall{sequence: 3, keyspace: 1}, fmt.Sprintf(protocol.OtherKeyspaceFormat, 0))
	}},
	{"records-outlast-their-calls-and-are-removed", 3, 1, nil, func(s *simulation) {
		for session := range 4 { // One of them is written just before a sample.
			s.requireCallReply(4, recordedCall{session: session, sequence: 1}, formatCallReply(1))
			s.runFor(4 * time.Second)
		}
		s.runFor(protocol.MaxCallDuration - 16*time.Second)
		for session := range 4 {
			s.requireCallReply(4, recordedCall{session: session, sequence: 1}, formatCallReply(1))
			s.runFor(4 * time.Second)
		}
		s.crashNode(s.getNode(1)) // The next leader continues the retention.
		s.startNode(s.getNode(1))
		s.runFor(maxRecordLifetime)
		s.requireRecordCount(0)
	}},
	{"removal-keeps-pace-with-many-sessions", 1, 1, nil, func(s *simulation) {
		const sessionCount = 2500
		for session := range sessionCount {
			s.startCall(1, recordedCall{session: session, sequence: 1})
			s.runFor(time.Millisecond)
		}
		s.runFor(time.Second)
		s.requireRecordCount(sessionCount)
		s.runFor(maxRecordLifetime)
		s.requireRecordCount(0)
	}},
	{"removal-keeps-record-that-the-log-rewrites", 1, 0, nil, func(s *simulation) {
		s.requireCallReply(1, recordedCall{sequence: 1}, formatCallReply(1))
		s.runFor(protocol.MaxCallDuration)
		s.getNode(1).diskStalledUntil[replica.StateQueue] = s.now + maxRecordLifetime - protocol.MaxCallDuration
		s.requireCallReply(1, recordedCall{sequence: 2}, formatCallReply(2))
		s.runFor(maxRecordLifetime - protocol.MaxCallDuration + time.Second)
		s.requireCallReply(1, recordedCall{sequence: 2}, formatCallReply(2))
	}},
	{"removal-does-not-revive-accepted-attempt", 1, 0, nil, func(s *simulation) {
		const sessionCount = 16
		for session := range sessionCount {
			s.requireCallReply(1, recordedCall{session: session, sequence: 1}, formatCallReply(1))
		}
		s.runFor(protocol.MaxCallDuration - 5*time.Second)
		s.getNode(1).diskStalledUntil[replica.ReadQueue] = s.now + maxRecordLifetime
		for session := range sessionCount {
			s.startCall(1, recordedCall{session: session, sequence: 1})
			s.runFor(10 * time.Millisecond)
		}
		s.runFor(maxRecordLifetime + time.Second)
		for session := range sessionCount {
			s.requireCallReply(1, recordedCall{session: session, sequence: 2}, formatCallReply(2))
		}
	}},
}
