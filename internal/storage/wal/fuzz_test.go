package wal

import (
	"errors"
	"strings"
	"testing"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstate"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

func encodeSegment(payloads ...[]byte) []byte {
	const salt = 0x0123456789abcdef
	data := encodeSegmentHeader(salt, 0, storage.Owner{})
	for index, payload := range payloads {
		data = appendFrame(data, salt, uint64(index), func(buffer []byte) []byte { return append(buffer, payload...) })
	}
	return data
}

func newSeedPayloads() (checkpointPayload, updatePayload []byte) {
	return appendCheckpoint(nil, &checkpoint{
		firstSegmentNumber: 1, ranges: []rangeSummary{{hasBase: true, entryCount: 1}},
		relocatedEntries: []rangeEntry{{0, newEntryUpdate(0, 0, 1)[0].Entries[0]}},
	}), appendUpdates(nil, newEntryUpdate(0, 0, 2))
}

func FuzzDecodeSegment(f *testing.F) {
	f.Add(encodeSegment(newSeedPayloads()))
	f.Fuzz(func(t *testing.T, data []byte) {
		content, err := decodeSegment("file", 1, data)
		if err == nil && content.byteCount > int64(len(data)) {
			t.Fatalf("decoded %d bytes from %d", content.byteCount, len(data))
		}
		if err != nil && !errors.Is(err, storage.ErrCorrupt) && !strings.Contains(err.Error(), "format version") {
			t.Fatalf("unclassified error %v", err)
		}
	})
}

// FuzzReplayPayloads supplies valid checksums, so that its input reaches the payload decoders and replay.
func FuzzReplayPayloads(f *testing.F) {
	checkpointPayload, updatePayload := newSeedPayloads()
	f.Add(checkpointPayload, updatePayload)
	f.Fuzz(func(t *testing.T, checkpointPayload, updatePayload []byte) {
		log := &Log{ranges: logstate.Ranges[entryLocation]{}}
		content, err := decodeSegment("file", 1, encodeSegment(checkpointPayload, updatePayload))
		if err == nil {
			err = log.replayContents([]*segmentContent{content}, 1000)
		}
		if err != nil {
			storagetest.RequireEqual(t, "whether the error is ErrCorrupt", errors.Is(err, storage.ErrCorrupt), true)
			return
		}
		for _, state := range log.ranges {
			for offset, location := range state.Entries {
				storagetest.RequireEqual(t, "entry index", location.entry.Index, state.Base.Index+1+uint64(offset))
			}
		}
	})
}

func FuzzDecodeCounter(f *testing.F) {
	f.Add(append([]byte{1}, make([]byte, format1CounterBytes-5)...))
	f.Add(append([]byte{formatVersion}, make([]byte, counterBytes-5)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = appendChecksum(data[:len(data):len(data)])
		if decoded := decodeCounter(data); decoded.bootID != 0 && (decoded.version != formatVersion || len(data) != counterBytes) {
			t.Fatalf("%x decodes as %+v", data, decoded)
		}
	})
}
