package sim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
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
}

// startCall returns the reply, which is empty until the attempt has ended.
func (s *simulation) startCall(id topology.NodeID, call recordedCall) (reply *string) {
	request, err := command.ParseCall(2, &command.Call{
		RecordKey: keyvalue.NewDeduplicationKey("", fmt.Append(nil, call.session)), Sequence: call.sequence, Keyspace: call.keyspace,
	}, nil, [][][]byte{bytes.Fields(fmt.Appendf(nil, "INCR {calls}%d", call.session))})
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

var deduplicationScenarios = []scenario{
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
