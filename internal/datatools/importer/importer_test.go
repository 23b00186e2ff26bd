package importer

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/datatools/bulk/bulktest"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

var errInjected = errors.New("injected failure")

// testTarget is the keyspace that a test imports into.
type testTarget struct {
	records                       map[string]storage.Record
	writeCount, failingWriteCount int
	overwrites, losesReplies      bool
	options                       FileOptions
	history                       testHistory
	clockOffset                   time.Duration
	checkpoint                    *Checkpoint
	rejections, warnings          []string
}

func (c *testTarget) executeRequest(request *command.Request) ([]byte, error) {
	if c.writeCount++; c.writeCount == c.failingWriteCount {
		return nil, errInjected
	}
	now := time.Now().Add(c.clockOffset).UnixNano()
	outcome := request.Evaluate([]storage.Record{c.records[string(request.Keys[0])]}, clock.Interval{Earliest: now, Latest: now})
	for _, write := range outcome.Writes {
		c.records[string(write.Key)] = write.Record
	}
	return outcome.Reply, nil
}

func (c *testTarget) addWarning(message string) { c.warnings = append(c.warnings, message) }

func (c *testTarget) importSource(t *testing.T, source Source) (Counts, error) {
	if c.records == nil {
		c.records = make(map[string]storage.Record)
	}
	job := Job{
		Source: source, Writer: &bulktest.Writer{Execute: c.executeRequest, LosesFirstReply: c.losesReplies}, Overwrites: c.overwrites,
		Checkpoint: c.checkpoint, ReportRejection: func(rejection Rejection) { c.rejections = append(c.rejections, rejection.String()) },
	}
	job.History = &c.history
	job.Start, _ = c.history.GetTransientCursor(t.Context())
	report, err := job.Run(t.Context())
	require.Equal(t, report.Total, report.Loaded+report.Skipped+report.Rejected)
	return report.Counts, err
}

func (c *testTarget) importText(t *testing.T, text string) (Counts, error) {
	return c.importFiles(t, strings.NewReader(text))
}

// importFiles names several files by their indexes.
func (c *testTarget) importFiles(t *testing.T, contents ...io.Reader) (Counts, error) {
	source := &FileSource{FileOptions: c.options}
	defer source.Close()
	source.ReportWarning = c.addWarning
	for index, content := range contents {
		var name string
		if len(contents) > 1 {
			name = fmt.Sprint("file", index)
		}
		if err := source.AddFile(t.Context(), name, content); err != nil {
			return Counts{}, err
		}
	}
	return c.importSource(t, source)
}

func (c *testTarget) requireImport(t *testing.T, text string, expected Counts) {
	t.Helper()
	counts, err := c.importText(t, text)
	require.NoError(t, err)
	require.Equal(t, expected, counts, c.rejections)
}

func newRecord(value string, expiresAt int64) storage.Record {
	return storage.Record{Value: []byte(value), ExpiresAt: expiresAt, Exists: true}
}

func TestFileFormsGiveEqualKeys(t *testing.T) {
	const clean = "key,value,expires_at\n{c:1}:a,007,\nb,\"Zoë, \"\"Z\"\"\nx\",2100-01-01T00:00:00Z\n"
	replaceRowEndings := func(ending string) string { return strings.NewReplacer("\nx", "\nx", "\n", ending).Replace(clean) }
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(
		"key\tvalue\texpires_at\r\n{c:1}:a\t007\t\r\nb\t\"Zoë, \"\"Z\"\"\nx\"\t4102444800\r\n")
	require.NoError(t, err)
	for name, text := range map[string]string{
		"clean":             clean,
		"CSV UTF-8":         "\ufeff" + replaceRowEndings("\r\n"),
		"Macintosh":         replaceRowEndings("\r"),
		"Unicode text":      utf16Text,
		"no final newline":  strings.TrimSpace(clean),
		"title, semicolons": "sep=;\nCards;;;\n;;;\n;Expires At;VALUE;Key;Note;\n;;007;{c:1}:a;n;\n;;;\n;4102444800000;\"Zoë, \"\"Z\"\"\nx\";b;;\n",
		"padded":            "key, value, expires_at\n{c:1}:a, 007\nb, \"Zoë, \"\"Z\"\"\nx\", 2100-01-01 01:00:00+01\n",
		"Base64":            "key_base64,value,expires_at\ne2M6MX06YQ==,007,\nYg==,\"Zoë, \"\"Z\"\"\nx\",4102444800\n",
		"JSON Lines":        "\ufeff\n{\"key\":\"{c:1}:a\",\"value\":\"007\"}\r\n\r\n" + `{"value":"Zo\u00eb, \"Z\"\nx","key":"b","expires_at":4102444800}`,
	} {
		t.Run(name, func(t *testing.T) {
			var target testTarget
			target.requireImport(t, text, Counts{Total: 2, Loaded: 2})
			require.Equal(t, map[string]storage.Record{"{c:1}:a": newRecord("007", 0), "b": newRecord("Zoë, \"Z\"\nx", 4102444800000)}, target.records)
		})
	}
}

func TestEncodingOption(t *testing.T) {
	target := testTarget{options: FileOptions{Encoding: charmap.Windows1252}}
	_, err := target.importText(t, "key,value\na,Zo\xeb\n")
	require.NoError(t, err)
	require.Equal(t, newRecord("Zoë", 0), target.records["a"])
}

func requirePrefixes(t *testing.T, actual []string, expected ...string) {
	t.Helper()
	require.Len(t, actual, len(expected))
	for index, prefix := range expected {
		require.True(t, strings.HasPrefix(actual[index], prefix), "%q does not start with %q", actual[index], prefix)
	}
}

func TestCSVRejectionsNameLineAndCause(t *testing.T) {
	var target testTarget
	target.requireImport(t, strings.Join([]string{"title", "key,value,expires_at,ttl", "a,\"1", "2\"", ",1", "b", "c,1,,,5", "d,1,03/04/2030", "4.11111E+15,1",
		"e ,1", "f,\xe9", `g,1"2`, command.MembershipKey + ",1", "h,1,2020-01-01T00:00:00Z", "i,", `j,"1`, "k,1"}, "\n"),
		Counts{Total: 14, Loaded: 2, Skipped: 1, Expired: 1, Rejected: 11})
	requirePrefixes(t, target.rejections, "line 5: key is empty", "line 6: the row has 1 fields", "line 7: field 5 has no column",
		`line 8: expires_at is "03/04/2030"`, `line 9: key "4.11111E+15" is a number`, `line 10: key "e " starts or ends`, "line 11: value is not UTF-8",
		`line 12: bare "`, "line 13: ERR the key is reserved", `line 16: extraneous or missing " in quoted-field, which extends from line 16 to line 17`, "line 17: extraneous")
	requirePrefixes(t, target.warnings, `line 2: column "ttl" is ignored`, "the text above the header")
}

func TestJSONLinesRejectionsNameLineAndCause(t *testing.T) {
	formatLine := func(keySize, valueSize int) string {
		return fmt.Sprintf(`{"key":"%s","value":"%s"}`, strings.Repeat("k", keySize), strings.Repeat("v", valueSize))
	}
	var target testTarget
	target.requireImport(t, strings.Join([]string{"text", "", formatLine(command.MaxKeySize, command.MaxValueSize), formatLine(command.MaxKeySize+1, 1),
		formatLine(1, command.MaxValueSize+1), formatLine(1, maxRecordTextSize), formatLine(0, 0), `{"key":"a","val`}, "\n"), Counts{Total: 7, Loaded: 2, Rejected: 5})
	requirePrefixes(t, target.rejections, "line 1: the line is not", "line 4: the key has 4097 bytes", "line 5: the value has 1048577 bytes",
		"line 6: the record is longer", "line 8: invalid JSON")
}

func TestUnusableFileIsAnError(t *testing.T) {
	for expected, text := range map[string]string{
		"CSV with a header":            "a,1\nb,2\n",
		"two columns named value":      "key,value,Value\na,1,2\n",
		"line 2: the record is longer": "key,value\na,\"" + strings.Repeat("b,1\n", maxRecordTextSize/2),
	} {
		var target testTarget
		_, err := target.importText(t, text)
		require.ErrorContains(t, err, expected)
		require.Empty(t, target.records)
	}
}

func TestIgnoredInputCausesWarning(t *testing.T) {
	var target testTarget
	target.requireImport(t, "", Counts{})
	target.requireImport(t, `{"key":"a","Value":"1","ttl":60}`, Counts{Total: 1, Loaded: 1})
	require.Equal(t, []string{"the input is empty", `line 1: member "ttl" is ignored`}, target.warnings)
}

func TestOnlyOverwriteReplacesKeys(t *testing.T) {
	for _, losesReplies := range []bool{false, true} {
		target := testTarget{records: map[string]storage.Record{"a": newRecord("live", 0)}, losesReplies: losesReplies}
		const text = "key,value\na,1\nb,2\nb,3\n"
		target.requireImport(t, text, Counts{Total: 3, Loaded: 1, Skipped: 2})
		require.Equal(t, map[string]storage.Record{"a": newRecord("live", 0), "b": newRecord("2", 0)}, target.records)
		target.overwrites = true
		target.requireImport(t, text, Counts{Total: 3, Loaded: 3})
		require.Equal(t, map[string]storage.Record{"a": newRecord("1", 0), "b": newRecord("3", 0)}, target.records)
	}
}

func TestCheckpointResumesFile(t *testing.T) {
	text, path := "key,value\n,rejected\n"+formatRows(0, 3499, "v"), filepath.Join(t.TempDir(), "checkpoint")
	var target testTarget
	resumeImport := func(input io.Reader) (Counts, error) { return target.resumeImport(t, path, input) }
	target.failingWriteCount = 2500
	_, err := resumeImport(strings.NewReader(text))
	require.ErrorIs(t, err, errInjected)
	_, err = resumeImport(iotest.ErrReader(errInjected))
	require.ErrorIs(t, err, errInjected)

	_, err = resumeImport(strings.NewReader(strings.Replace(text, "k7,v", "k7,w", 1)))
	require.ErrorContains(t, err, "the input differs")
	require.Zero(t, target.writeCount)
	_, err = OpenCheckpoint(t.Context(), path, &testHistory{clusterID: 2}, false)
	require.ErrorContains(t, err, "another cluster")

	counts, err := resumeImport(strings.NewReader(text))
	require.NoError(t, err)
	require.Equal(t, Counts{Total: 3500, Loaded: 2999, Skipped: 500, Rejected: 1}, counts)
	require.Equal(t, 1500, target.writeCount)
	require.Len(t, target.records, 3499)
	require.NoFileExists(t, path)
}

func FuzzFileSource(f *testing.F) {
	f.Add("title\rkey;value_base64;expires_at\ra;YQ==;4102444800\r\"b\r")
	f.Add("\xff\xfek\x00")
	f.Add("{\"key\":\"a\",\"value\":1}\n{")
	f.Fuzz(func(t *testing.T, text string) {
		var target testTarget
		counts, _ := target.importText(t, text)
		require.Len(t, target.records, int(counts.Loaded))
		require.Len(t, target.rejections, int(counts.Rejected))
	})
}
