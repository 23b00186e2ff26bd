package replica

import (
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

// The leader compresses the values of an entry, and every replica stores those bytes. Commands are evaluated on plain values.

const (
	// compressionWork and decompressionWork are in the unit of maxStepWork, for each plain byte.
	compressionWork, decompressionWork = 32, 4
	// maxCompressionWork bounds what the engine itself compresses for one entry. Further values stay plain.
	maxCompressionWork = maxStepWork / 2
	// compressionTaskBytes is the size after which a task of CompressionQueue takes no further proposal.
	compressionTaskBytes = 32 << 10
)

// compressionState is the node-level state of compression. It belongs to one engine, and so to one keyspace.
type compressionState struct {
	registry compression.Registry
	sampler  compression.Sampler
	// candidate is the dictionary that the ranges which this node leads try.
	candidate  *compression.Dictionary
	isTraining bool
	// pending start once they fill a task, or at getCompressionStartTime.
	pending     []*preparedValues
	pendingSize int
}

// preparedValues are the values that a request has as arguments. They are compressed outside the engine, while the proposal waits.
type preparedValues struct {
	voter      *voter
	proposal   *proposal
	dictionary *compression.Dictionary
	plain      [][]byte
	size       int
	// first is the result for plain[0], and others is indexed by the first byte of each further value. They belong to the task until isDone is set.
	first  preparedValue
	others map[*byte]preparedValue
	isDone bool
}

type preparedValue struct {
	plainSize  int
	compressed []byte // Nil if the value stays plain.
}

func (e *Engine) mayCompress() bool {
	return e.options.DictionarySampleCount > 0 && e.cluster.SupportsCompression()
}

// prepareValues starts the compression of an admitted proposal. An urgent one does not queue behind those of a bulk load.
func (v *voter) prepareValues(p *proposal) {
	e := v.replica.engine
	if !e.mayCompress() || p.isUrgent {
		return
	}
	dictionary := v.leader.compression.dictionaries.GetCurrent()
	if dictionary == nil || p.prepared != nil && p.prepared.dictionary == dictionary {
		return
	}
	prepared := preparedValues{voter: v, proposal: p, dictionary: dictionary}
	for value := range p.request.IterateArgumentValues() {
		if compression.IsCompressible(value) {
			prepared.plain, prepared.size = append(prepared.plain, value), prepared.size+len(value)
		}
	}
	if prepared.size > 0 {
		p.prepared = new(prepared)
		e.compression.pending, e.compression.pendingSize = append(e.compression.pending, p.prepared), e.compression.pendingSize+prepared.size
	}
}

func (p *proposal) isCompressing() bool { return p.prepared != nil && !p.prepared.isDone }

func (e *Engine) startPendingCompressions() {
	for len(e.compression.pending) > 0 {
		if startAt := e.getCompressionStartTime(); e.clock.now < startAt && e.compression.pendingSize < compressionTaskBytes {
			e.nextWakeAt = min(e.nextWakeAt, startAt)
			return
		}
		count := 0
		for size := 0; count < len(e.compression.pending) && size < compressionTaskBytes; count++ {
			size += e.compression.pending[count].size
			e.compression.pendingSize -= e.compression.pending[count].size
		}
		batch := e.compression.pending[:count]
		e.compression.pending = e.compression.pending[count:]
		e.run(CompressionQueue, func() error {
			for _, prepared := range batch {
				prepared.compressValues()
			}
			return nil
		}, func() {
			for _, prepared := range batch {
				if prepared.isDone = true; !prepared.proposal.isDropped {
					prepared.voter.notifyProposalProgress(prepared.proposal)
				}
			}
		})
	}
	e.compression.pending = nil
}

// compressValues runs outside the engine.
func (p *preparedValues) compressValues() {
	p.first = preparedValue{len(p.plain[0]), p.dictionary.Compress(p.plain[0])}
	if len(p.plain) > 1 {
		p.others = make(map[*byte]preparedValue, len(p.plain)-1)
	}
	for _, value := range p.plain[1:] {
		p.others[&value[0]] = preparedValue{len(value), p.dictionary.Compress(value)}
	}
}

// findValue reports whether value is an argument that was compressed with dictionary.
func (p *preparedValues) findValue(dictionary *compression.Dictionary, value []byte) (compressed []byte, isFound bool) {
	if p == nil || p.dictionary != dictionary {
		return nil, false
	}
	found := p.first
	if &value[0] != &p.plain[0][0] {
		found = p.others[&value[0]]
	}
	return found.compressed, found.plainSize == len(value)
}

// decompressLoggedRecords makes the result of getLatestRecords plain. It reports false until the range's dictionaries are loaded.
func (v *voter) decompressLoggedRecords(records []storage.Record) (work int, isPlain bool, _ error) {
	size := 0
	for index := range records {
		if record := &records[index]; record.Encoding.IsCompressed() {
			if size > command.MaxReplySize {
				*record = command.UnloadedRecord
			} else if !v.loadDictionaries() {
				return work, false, nil
			} else if _, err := v.leader.compression.dictionaries.Decompress(record, nil); err != nil {
				return work, false, err
			} else {
				work += decompressionWork * len(record.Value)
			}
		}
		size += len(records[index].Value)
	}
	return work, true, nil
}

// compressWrites compresses the writes of the entry at entryIndex, and returns the work that the engine spent on it.
// hasSkippedValue is set if a value stays plain without an attempt, for lack of time or of the dictionaries.
func (v *voter) compressWrites(p *proposal, writes []storage.Write, entryIndex uint64) (work int, hasSkippedValue bool) {
	e, state := v.replica.engine, &v.leader.compression
	if !e.mayCompress() || isMembershipWrite(p.request) {
		return 0, true
	}
	for index := range writes {
		write := &writes[index]
		plain := write.Value
		// The expiry scan recognizes the records of ONCE in the store.
		if !write.Encoding.IsSupported() || !compression.IsCompressible(plain) || command.IsOnceRecord(plain) {
			continue
		}
		e.sampleValue(write.Key, plain)
		if !v.loadDictionaries() || state.isDisabled {
			hasSkippedValue = true
			continue
		}
		current := state.dictionaries.GetCurrent()
		if current != nil {
			compressed, isPrepared := p.prepared.findValue(current, plain)
			if !isPrepared {
				if work >= maxCompressionWork {
					hasSkippedValue = true
					continue
				}
				compressed, work = current.Compress(plain), work+compressionWork*len(plain)
			}
			if compressed != nil {
				write.Value, write.Encoding, state.lastUseIndexes[current.ID] = compressed, write.Encoding.GetCompressed(), entryIndex
			}
		}
		if candidate := e.compression.candidate; candidate != nil && candidate != current && work < maxCompressionWork && state.trial.AddValue(candidate, current, plain, len(write.Value)) {
			work += compressionWork * len(plain)
		}
	}
	return work, hasSkippedValue
}

// countValueBytes accounts for the writes of an entry that this leader appends.
func (e *Engine) countValueBytes(writes []storage.Write) {
	for index := range writes {
		e.counters.PlainValueBytes += uint64(compression.GetPlainSize(&writes[index].Record))
		e.counters.StoredValueBytes += uint64(len(writes[index].Value))
	}
}
