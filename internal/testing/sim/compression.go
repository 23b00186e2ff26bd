package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

// The slots have integers, which are never compressed. Documents are further keys, with values that are.

const (
	documentCount = 32
	// documentSampleCount is Options.DictionarySampleCount in a run with documents.
	documentSampleCount = compression.MinSharingCount + 2
	absentDocument      = "$-1\r\n"
)

type documentWrite struct {
	// reply is that of a GET after the write.
	reply string
	// returnedAt stays at the maximum unless the write has succeeded.
	calledAt, returnedAt time.Duration
}

type document struct {
	key    []byte
	writes []*documentWrite
}

type documentState struct {
	documents []*document
	// documentSchema selects the field names of new values. Dictionaries of different schemas share nothing.
	documentSchema int
	registry       compression.Registry
}

func (s *simulation) getDocument(index int) *document {
	for len(s.documents) <= index {
		s.documents = append(s.documents, &document{fmt.Appendf(nil, "document:%d", len(s.documents)), []*documentWrite{{reply: absentDocument, calledAt: -1, returnedAt: -1}}})
	}
	return s.documents[index]
}

// submitDocumentCommand calls done with the reply, unless the process ends first.
func (s *simulation) submitDocumentCommand(p *process, done func(reply string), arguments ...[]byte) {
	request, err := command.Parse(2, arguments)
	s.requireNoError(err)
	if request.IsReadOnly && !p.isPaused {
		records := make([]storage.Record, 1)
		s.canPreempt = true
		now, isLocal := p.engine.ReadLocal(request.Slot, request.Keys, records, new([]byte))
		if s.canPreempt = false; isLocal && p.isRunning() {
			done(string(request.Evaluate(records, now).Reply))
			return
		}
	}
	p.callEngine(localSource, func() { p.engine.Submit(request, func(reply []byte, _ bool) { done(string(reply)) }) })
}

func (s *simulation) submitDocumentWrite(p *process, target *document, replyOfGet string, arguments ...[]byte) {
	write := &documentWrite{replyOfGet, s.now, math.MaxInt64}
	target.writes = append(target.writes, write)
	s.submitDocumentCommand(p, func(reply string) {
		if classifyReply(reply) == succeeded {
			write.returnedAt = s.now
		}
	}, arguments...)
}

func (s *simulation) setDocument(p *process, target *document) {
	value := fmt.Appendf(nil, "%s:%d", target.key, len(target.writes))
	for field := range uint64(8) {
		value = fmt.Appendf(value, ",%x=%d", (uint64(s.documentSchema)<<8+field+1)*0x9e3779b97f4a7c15, s.random.IntN(10))
	}
	s.submitDocumentWrite(p, target, string(command.AppendBulk(nil, value)), []byte("SET"), target.key, value)
}

func (s *simulation) deleteDocument(p *process, target *document) {
	s.submitDocumentWrite(p, target, absentDocument, []byte("DEL"), target.key)
}

// readDocument requires the value of a write that no acknowledged one has certainly replaced. With a rewrite, the leader
// decompresses the value and stores it again.
func (s *simulation) readDocument(p *process, target *document, isRewrite bool) {
	arguments, minReturnedAt := [][]byte{[]byte("GET"), target.key}, time.Duration(-1)
	if isRewrite {
		arguments = [][]byte{[]byte("GETEX"), target.key, []byte("EX"), []byte("1000000")}
	}
	for _, write := range target.writes {
		if write.returnedAt < s.now {
			minReturnedAt = max(minReturnedAt, write.calledAt)
		}
	}
	s.submitDocumentCommand(p, func(reply string) {
		if classifyReply(reply) != succeeded {
			return
		}
		s.result.Counts["document read"]++
		if !slices.ContainsFunc(target.writes, func(write *documentWrite) bool {
			return write.reply == reply && (write.returnedAt >= minReturnedAt || s.hasLostWrites)
		}) {
			s.failf("wrong-document", "node %d returns %q for %s, expected a write that had not returned by %v", p.node.id, reply, target.key, minReturnedAt)
		}
	}, arguments...)
}

// startDocumentClients sends random commands to random nodes until areClientsStopped is set.
func (s *simulation) startDocumentClients(interval time.Duration) {
	if s.areClientsStopped {
		return
	}
	s.schedule(s.drawDuration(0, 2*interval), func() { s.startDocumentClients(interval) })
	p, target := drawElement(s.random, s.nodes...).process, s.getDocument(s.random.IntN(documentCount))
	switch choice := s.random.IntN(16); {
	case p == nil || p.isPaused:
	case choice == 0:
		s.deleteDocument(p, target)
	case choice <= 9:
		if s.setDocument(p, target); choice <= 2 {
			s.readDocument(p, target, true)
		}
	default:
		s.readDocument(p, target, choice == 10)
	}
}

// checkStreamedDocument requires that the change stream has plain values, and no dictionaries.
func (s *simulation) checkStreamedDocument(key, value []byte, exists bool) {
	if string(key) == keyvalue.DictionaryKey {
		s.failf("wrong-change", "the change stream has the record of the dictionaries")
	}
	if index := slices.IndexFunc(s.documents, func(known *document) bool { return slices.Equal(known.key, key) }); index >= 0 && exists {
		s.result.Counts["streamed document"]++
		reply := string(command.AppendBulk(nil, value))
		if !slices.ContainsFunc(s.documents[index].writes, func(write *documentWrite) bool { return write.reply == reply }) {
			s.failf("wrong-change", "the change stream has %q for %s, which no client has written", value, key)
		}
	}
}

// checkSnapshotDocument ignores a dictionary that the range has lost since the snapshot's opening, which fails a real response.
func (s *simulation) checkSnapshotDocument(source *process, rangeID topology.RangeID, write storage.Write) {
	if write.Encoding.IsCompressed() {
		if _, err := source.engine.DecompressRecord(rangeID, &write.Record, nil); err == nil {
			s.checkStreamedDocument(write.Key, write.Value, true)
		}
	}
}

func (s *simulation) readStoredDictionaries(n *node, rangeID topology.RangeID) (_ compression.Set, version uint64) {
	record, _, err := n.disk.store.Get(rangeID, []byte(keyvalue.DictionaryKey), nil)
	s.requireNoError(err)
	set, err := s.registry.DecodeSet(record.Value)
	s.requireNoError(err)
	return set, record.Version
}

// checkStoredDictionaries requires that the store alone can decode its range after update. A process's cache would hide a loss.
func (s *simulation) checkStoredDictionaries(n *node, update storage.Update) {
	if len(s.documents) == 0 || update.Applied.Index == 0 || !slices.ContainsFunc(update.Writes, func(write storage.Write) bool {
		return string(write.Key) == keyvalue.DictionaryKey || strings.HasPrefix(string(write.Key), "document:")
	}) {
		return
	}
	set, version := s.readStoredDictionaries(n, update.Range)
	for _, target := range s.documents {
		record, _, err := n.disk.store.Get(update.Range, target.key, nil)
		// An interrupted snapshot leaves records that are ahead of the applied position.
		if s.requireNoError(err); !record.Encoding.IsCompressed() || max(version, record.Version) > update.Applied.Index {
			continue
		}
		s.result.Counts["checked compressed record"]++
		if set.FindDictionary(compression.GetDictionaryID(record.Value)) == nil {
			s.failf("lost-dictionary", "node %d stores %s at index %d, but its dictionaries at index %d lack the one that it needs", n.id, target.key, record.Version, version)
		}
	}
}
