package workload

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordCheckFindsEveryChange(t *testing.T) {
	expected, key := valueVersion{7, 9}, cardID(5).getKey(limitField)
	for _, hasCiphertext := range []bool{false, true} {
		record := appendRecord(nil, expected, key, hasCiphertext)
		require.True(t, json.Valid(record), "%s", record)
		version, err := decodeVersion(record, key)
		require.NoError(t, err)
		require.Equal(t, expected, version)
		_, err = decodeVersion(record, key+1)
		require.ErrorContains(t, err, "another key")
		for index := range record {
			_, err = decodeVersion(record[:index], key)
			require.Error(t, err, "length %d", index)
			for bit := range 8 {
				record[index] ^= 1 << bit
				_, err = decodeVersion(record, key)
				require.Error(t, err, "bit %d of byte %d", bit, index)
				record[index] ^= 1 << bit
			}
		}
	}
}
