package importer

import (
	"encoding/csv"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

func (c *testTarget) getValues() map[string]string {
	values := map[string]string{}
	for key, record := range c.records {
		if record.Exists {
			values[key] = string(record.Value)
		}
	}
	return values
}

func TestCSVIsStoredUnchangedOrRejected(t *testing.T) {
	for name, testCase := range map[string]struct {
		text          string
		expected      map[string]string
		rejectedCount int64
	}{
		"line endings in quotes":  {"key,value\na,\"1\r\n2\n3\r4\r\r\n\ufeff\n\"\n", map[string]string{"a": "1\r\n2\n3\r4\r\r\n\ufeff\n"}, 0},
		"the same, Macintosh":     {"key,value\ra,\"1\r\n2\n3\r4\"\rb,2\r", map[string]string{"a": "1\r\n2\n3\r4", "b": "2"}, 0},
		"doubled carriage return": {"key,value\r\r\na,1\r\r\nb,\"2\"\r\r\n", map[string]string{"a": "1", "b": "2"}, 0},
		"two byte order marks":    {"\ufeffkey,value\r\na,1\r\n\ufeff\"key\",\"value\"\r\nb,2\r\n", map[string]string{"a": "1", "b": "2"}, 0},
		"two column orders":       {"key,value\na,1\n\ufeffValue,Key\n2,b\n", map[string]string{"a": "1", "b": "2"}, 0},
		"lower-case exponent":     {"key,value\n4.11111e+15,1\n", map[string]string{}, 1},
		"truncated UTF-16":        {"\xff\xfe" + strings.Join(strings.Split("key,value\na,1\nb,22", ""), "\x00"), map[string]string{"a": "1"}, 1},
		"U+FFFD in UTF-8":         {"\ufeffkey,value\na,\ufffd\n", map[string]string{"a": "\ufffd"}, 0},
		"last record expired":     {"key,value,expires_at\na,1,\na,2,2020-01-01T00:00:00Z\n", map[string]string{}, 0},
		"unclosed quote":          {"key,value\na,1\nb,\"2\nc,3\n\nd,4\n", map[string]string{"a": "1"}, 3},
		"other time units":        {"key,value,expires_at\na,1,1900000000000000\nb,1,1900000000000000000\nc,1,20300108170306\n", map[string]string{}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			target := testTarget{overwrites: true}
			counts, err := target.importText(t, testCase.text)
			require.NoError(t, err)
			require.Equal(t, testCase.expected, target.getValues())
			require.Equal(t, testCase.rejectedCount, counts.Rejected, target.rejections)
		})
	}
}

func TestClusterClockDecidesExpiry(t *testing.T) {
	target, expiresAt := testTarget{clockOffset: -time.Hour}, time.Now().Add(-time.Minute).UnixMilli()
	target.requireImport(t, fmt.Sprintf("key,value,expires_at\na,1,%d\n", expiresAt), Counts{Total: 1, Loaded: 1})
	require.Equal(t, map[string]storage.Record{"a": newRecord("1", expiresAt)}, target.records)
}

func TestUnknownMemberOfAnyLineCausesOneWarning(t *testing.T) {
	var target testTarget
	target.requireImport(t, `{"key":"a","value":1}`+"\n"+`{"key":"b","value":1,"expiresAt":1}`+"\n"+`{"key":"c","value":1,"expiresAt":1}`, Counts{Total: 3, Loaded: 3})
	require.Equal(t, []string{`line 2: member "expiresAt" is ignored`}, target.warnings)
}

func formatRows(firstIndex, count int, value string) string {
	var rows strings.Builder
	for index := range count {
		fmt.Fprintf(&rows, "k%d,%s\n", firstIndex+index, value)
	}
	return rows.String()
}

func (c *testTarget) resumeImport(t *testing.T, path string, input io.Reader) (_ Counts, err error) {
	if c.checkpoint, err = OpenCheckpoint(t.Context(), path, &c.history, false); err != nil {
		return Counts{}, err
	}
	c.writeCount = 0
	return c.importFiles(t, input)
}

func TestCheckpointRefusesChangeOfPartlyLoadedBatch(t *testing.T) {
	prefix, path := "key,value\n"+formatRows(0, 2000, "500"), filepath.Join(t.TempDir(), "checkpoint")
	target := testTarget{failingWriteCount: 2600}
	_, err := target.resumeImport(t, path, strings.NewReader(prefix+formatRows(2000, 3000, "50000")))
	require.ErrorIs(t, err, errInjected)
	target.failingWriteCount = 0
	for _, text := range []string{prefix + formatRows(2000, 3000, "500"), prefix} {
		_, err = target.resumeImport(t, path, strings.NewReader(text))
		require.ErrorContains(t, err, "the input differs")
		require.Zero(t, target.writeCount)
	}
}

func FuzzCSVRoundTrip(f *testing.F) {
	f.Add("x\r\ny", "\r\r\n\ufeff\"", uint8(0))
	f.Add(" 1", "\r", uint8(3))
	f.Fuzz(func(t *testing.T, first, second string, endingIndex uint8) {
		text, expected := "", map[string]string{}
		for _, row := range [][]string{{"key", "value"}, {"a", first}, {"b", second}} {
			var line strings.Builder
			require.NoError(t, csv.NewWriter(&line).WriteAll([][]string{row}))
			text += strings.TrimSuffix(line.String(), "\n") + []string{"\n", "\r\n", "\r\r\n", "\r"}[endingIndex%4]
			if row[0] != "key" && utf8.ValidString(row[1]) {
				expected[row[0]] = row[1]
			}
		}
		target := testTarget{options: FileOptions{Padding: KeepPadding, ExtraHeaders: ReadAsRow}}
		_, err := target.importText(t, text)
		require.NoError(t, err)
		require.Equal(t, expected, target.getValues())
	})
}
