package cardrecord

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/klauspost/compress/dict"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func generateRecords(firstSeed, count uint64, hasCiphertext bool) (records [][]byte) {
	for seed := firstSeed; seed < firstSeed+count; seed++ {
		records = append(records, AppendRecord(nil, Kind(seed%3), seed, hasCiphertext))
	}
	return records
}

func TestRecordsAreJSONOfAbout2KiB(t *testing.T) {
	for _, hasCiphertext := range []bool{false, true} {
		records := generateRecords(0, 3000, hasCiphertext)
		for _, record := range records {
			require.True(t, json.Valid(record), "%s", record)
		}
		require.InEpsilon(t, 2048, len(slices.Concat(records...))/len(records), 0.02)
		require.Equal(t, records[:3], generateRecords(0, 3, hasCiphertext))
	}
}

// The limits keep the records from becoming an easier case for compression (journal/load-generator.md).
func TestRecordsAreNotTooRepetitive(t *testing.T) {
	for hasCiphertext, maxRatio := range map[bool]float64{false: 3.44, true: 2.04} {
		dictionary, err := dict.BuildZstdDict(generateRecords(0, 300, hasCiphertext), dict.Options{MaxDictSize: 16 << 10, HashBytes: 6, ZstdLevel: zstd.SpeedFastest})
		require.NoError(t, err)
		compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderDict(dictionary), zstd.WithEncoderCRC(false))
		require.NoError(t, err)
		var plainSize, compressedSize float64
		for _, record := range generateRecords(1000, 900, hasCiphertext) {
			plainSize += float64(len(record))
			compressedSize += float64(len(compressor.EncodeAll(record, nil)))
		}
		t.Logf("hasCiphertext = %t: ratio %.2f", hasCiphertext, plainSize/compressedSize)
		require.LessOrEqual(t, plainSize/compressedSize, maxRatio)
	}
}

func BenchmarkAppendRecord(b *testing.B) {
	var buffer []byte
	for seed := uint64(0); b.Loop(); seed++ {
		buffer = AppendRecord(buffer[:0], Kind(seed%3), seed, false)
	}
}
