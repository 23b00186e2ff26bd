package rangelog

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

func appendRandomEntry(t *testing.T, random *rand.Rand, c *ReplicaState, term uint64) *Entry {
	t.Helper()
	index := c.Log.GetLastIndex() + 1
	write := storage.Write{Key: fmt.Append(nil, index), Record: storage.Record{Exists: true, Value: fmt.Append(nil, random.Uint64())}}
	data := EncodeCommand(RequestID{Origin: ProcessID(random.IntN(5)), Sequence: index}, Schedule{}, []byte("+OK\r\n"), []storage.Write{write})
	switch random.IntN(10) {
	case 0:
		data = nil
	case 1:
		data = EncodeRosterChange(nil)
	}
	next, err := DecodeEntry(storage.Position{Term: term, Index: index}, data)
	require.NoError(t, err)
	c.ExtendLog(next, 0)
	return next
}

func TestPackedLogEqualsDecodedLog(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	c, term, maxPackedCount := ReplicaState{IsLoaded: true, BaseMembership: &Membership{}}, uint64(1), 0
	var expected []*Entry
	for range 2000 {
		log, count := &c.Log, random.IntN(len(expected)+1)
		index, shared := log.Base.Index+uint64(count), log.Decoded
		sharedBefore := slices.Clone(shared)
		switch random.IntN(40) {
		case 0:
			log.DropSuffix(index)
			expected, term = expected[:count], term+1
		case 1:
			c.BaseMembership = c.GetMembership(index)
			log.DropPrefix(index)
			expected = expected[count:]
		case 2, 3, 4, 5:
			log.PackPrefix(index)
			require.Equal(t, NewDeduplicator(&Log{Base: log.Base, Decoded: expected}), NewDeduplicator(log))
			for offset, actual := range log.GetEntriesAfter(log.Base.Index) {
				require.Equal(t, expected[offset], actual)
				require.Equal(t, actual.Position, log.GetPosition(actual.Index))
				require.Equal(t, actual.Kind, log.GetKind(actual.Index))
				require.Len(t, actual.Data, log.GetDataSize(actual.Index))
				require.Same(t, expected[offset].Membership, c.GetMembership(actual.Index))
			}
		default:
			expected = append(expected, appendRandomEntry(t, random, &c, term))
		}
		require.Len(t, log.GetEntriesAfter(log.Base.Index), len(expected))
		require.True(t, slices.Equal(sharedBefore, shared), "the array of a view has changed")
		maxPackedCount = max(maxPackedCount, log.packed.getLength())
	}
	require.Greater(t, maxPackedCount, 4*minPackedCount)
}

func TestPackingFreesDecodedEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	c := ReplicaState{IsLoaded: true, BaseMembership: &Membership{}}
	var entries []weak.Pointer[Entry]
	for range 1000 {
		entries = append(entries, weak.Make(appendRandomEntry(t, random, &c, 1)))
		c.Log.PackPrefix(c.Log.GetLastIndex() - 1)
	}
	runtime.GC()
	retained := slices.DeleteFunc(entries, func(e weak.Pointer[Entry]) bool { return e.Value() == nil })
	require.LessOrEqual(t, len(retained), minPackedCount)
	require.Equal(t, 1000, c.Log.GetLength())
}

// BenchmarkCollection reports the CPU time of a garbage collection while 512 logs retain 200,000 entries of 2 KB.
func BenchmarkCollection(b *testing.B) {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	writes := []storage.Write{{Key: []byte("key"), Record: storage.Record{Exists: true, Value: make([]byte, 2048)}}}
	for _, form := range []string{"decoded", "packed"} {
		b.Run(form, func(b *testing.B) {
			logs := make([]Log, 512)
			for index := range 200_000 {
				log := &logs[index%len(logs)]
				next, err := DecodeEntry(storage.Position{Term: 1, Index: log.GetLastIndex() + 1}, EncodeCommand(RequestID{}, Schedule{}, []byte("+OK\r\n"), writes))
				require.NoError(b, err)
				if log.AppendEntry(next); form == "packed" {
					log.PackPrefix(next.Index)
				}
			}
			runtime.GC()
			initialTime := getCPUTime()
			for b.Loop() {
				runtime.GC()
			}
			b.ReportMetric(float64((getCPUTime()-initialTime).Milliseconds())/float64(b.N), "cpu-ms/op")
			runtime.KeepAlive(logs)
		})
	}
}
