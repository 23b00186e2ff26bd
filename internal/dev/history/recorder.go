package history

import (
	"slices"
	"sync"
)

const (
	shardCount  = 64
	chunkLength = 512
)

// Recorder collects operations from many goroutines. It combines the reads of each value, so its memory grows with
// the number of keys and writes, not of reads. The zero value is ready to use.
type Recorder struct {
	shards [shardCount]shard
}

type readKey struct {
	key, value uint64
	kind       Kind
}

// shard stores no pointer per operation, so the garbage collector has little to scan.
type shard struct {
	mutex  sync.Mutex
	reads  map[readKey]zone
	writes [][]Operation // Chunks, so that growth never copies the history.
}

// Record adds an operation. Reads that did not succeed are ignored.
func (r *Recorder) Record(operation Operation) {
	s := &r.shards[operation.Key%shardCount]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !operation.IsRead() {
		if len(s.writes) == 0 || len(s.writes[len(s.writes)-1]) == chunkLength {
			s.writes = append(s.writes, make([]Operation, 0, chunkLength))
		}
		chunk := &s.writes[len(s.writes)-1]
		*chunk = append(*chunk, operation)
	} else if operation.Outcome == Succeeded {
		if s.reads == nil {
			s.reads = map[readKey]zone{}
		}
		key := readKey{operation.Key, operation.Value, operation.Kind}
		reads, isKnown := s.reads[key]
		if !isKnown {
			reads = emptyZone
		}
		reads.extend(operation.Start, operation.End)
		s.reads[key] = reads
	}
}

// GetWrites returns a copy of the history without the reads.
func (r *Recorder) GetWrites() []Operation {
	var chunks [][]Operation // The elements of a chunk never change.
	for index := range r.shards {
		s := &r.shards[index]
		s.mutex.Lock()
		chunks = append(chunks, s.writes...)
		s.mutex.Unlock()
	}
	return slices.Concat(chunks...)
}

// GetOperations returns a copy of the history, with one Operation for all reads of a value.
func (r *Recorder) GetOperations() []Operation {
	operations := r.GetWrites()
	for index := range r.shards {
		s := &r.shards[index]
		s.mutex.Lock()
		for key, reads := range s.reads {
			operations = append(operations,
				Operation{Key: key.key, Value: key.value, Kind: key.kind, Start: reads.maxStart, End: reads.minEnd})
		}
		s.mutex.Unlock()
	}
	return operations
}
