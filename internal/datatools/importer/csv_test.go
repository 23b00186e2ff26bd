package importer

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"
)

// requireRefusal imports text both as a file and as a pipe.
func requireRefusal(t *testing.T, text string, lineNumber int, flag string) {
	t.Helper()
	for _, content := range []io.Reader{strings.NewReader(text), iotest.HalfReader(strings.NewReader(text))} {
		var target testTarget
		_, err := target.importFiles(t, content)
		require.ErrorContains(t, err, fmt.Sprintf("line %d: ", lineNumber), text)
		require.ErrorContains(t, err, flag, text)
		require.Zero(t, target.writeCount)
	}
}

func requireValues(t *testing.T, options FileOptions, text string, expected map[string]string) {
	t.Helper()
	target := testTarget{options: options}
	target.requireImport(t, text, Counts{Total: int64(len(expected)), Loaded: int64(len(expected))})
	require.Equal(t, expected, target.getValues(), text)
}

var sampleValues = map[string]string{"a": "1", "b": "2"}

func TestExtraHeaderNeedsFlag(t *testing.T) {
	for text, lineNumber := range map[string]int{
		"key,value\na,1\nkey,value\nb,2\n":                                  3,
		"key,value\na,1\nKey,Value\nb,2\n":                                  3,
		"key,value\na,1\nvalue,key\n2,b\n":                                  3,
		"key,value\na,1\nkey, value\nb, 2\n":                                3,
		"key,value\na,1\nkey,value,note\nb,2,n\n":                           3,
		"key,value\na,1\n\"key\";\"value\"\nb;2\n":                          3,
		"key,value,note\na,1,n\nNote,value,key\nn,2,b\n":                    3,
		"Cards,\nkey,value\na,1\nkey,value\nb,2\n":                          4,
		"key,value\r\n---,-----\r\na,1\r\nb,2\r\n\r\n(2 rows affected)\r\n": 2,
		"key,value,expires_at\n---,-----,----------\na,1,\nb,2,\n":          2,
		"key,id,value\n---,--,-----\na,7,1\nb,8,2\n":                        2,
		"|key|value|\n|:---|---:|\n|a|1|\n|b|2|\n":                          2,
		"sep=,\r\nkey,value\r\na,1\r\nsep=,\r\nkey,value\r\nb,2\r\n":        4,
	} {
		requireRefusal(t, text, lineNumber, "--extra-headers")
		requireValues(t, FileOptions{ExtraHeaders: ReadAsHeader}, text, sampleValues)
	}
}

func TestRowWithFormOfHeaderNeedsFlag(t *testing.T) {
	for text, expected := range map[string]map[string]string{
		"key,value,matched_by,changed_field\na,1,key,value\nb,2,pan,state\n": sampleValues,
		"key,value\nvalue,key\na,1\n":                                        {"value": "key", "a": "1"},
		"key,value\nkey,value\n":                                             {"key": "value"},
		"key,value\n---,-----\nsep=,\n":                                      {"---": "-----", "sep=": ""},
	} {
		requireRefusal(t, text, 2, "--extra-headers")
		requireValues(t, FileOptions{ExtraHeaders: ReadAsRow}, text, expected)
	}
	requireRefusal(t, "key,value,expires_at\ncard:1,key,value\na,1,2090-01-01T00:00:00Z\n", 2, "--extra-headers")
	requireRefusal(t, "key,value,note\na,1,key,value,note\n", 2, "--extra-headers") // The first file lacks its last line ending.
}

func TestTitleOfConcatenatedFileIsNeverLoaded(t *testing.T) {
	for _, title := range []string{"Limits,", "Limits,May", "card:2,2", "\ufeffLimits,", "# limits,May", "Limits,\n09/01/2027,10:15"} {
		for _, rowCount := range []int{0, 1, 3 * maxBatchLength} {
			above := "key,value\n" + formatRows(0, rowCount, "1") + title + "\n"
			requireRefusal(t, above+"key,value\nb,2\n", strings.Count(above, "\n")+1, "separate arguments")
		}
	}
}

func TestRowAboveHeaderIsNotTakenForATitle(t *testing.T) {
	for _, above := range []string{"card:1,frozen\n", "Cards\ncard:1,frozen\ncard:2,frozen\n", "\"card:1\",\"1\"\r\n", "alice,frozen\n", "Jo Smith,1\n", "#7,1\n", "alice,\n"} {
		requireRefusal(t, above+"key,value\na,1\nb,2\n", 1+strings.Count(above, "Cards"), "--extra-headers header")
		requireValues(t, FileOptions{ExtraHeaders: ReadAsHeader}, above+"key,value\na,1\nb,2\n", sampleValues)
	}
	for _, title := range []string{"Cards", "# cards\nReport 7", "Cards,May,2027", "sep=,"} {
		requireValues(t, FileOptions{}, title+"\nkey,value\na,1\nb,2\n", sampleValues)
	}
}

func TestPaddedValueNeedsFlag(t *testing.T) {
	for _, text := range []string{
		"key,value\na,1\nb,2 \n",
		"key,value\na,1\nb,\t2\n",
		"key,value\na,1\nb,2\u00a0\n",
		"key,value   \r\na,1\r\nb,       2\r\n",
		"key, value\na, 1\nb, 2 \n",
		"key   ,value   ,note\na,1,n\nb     ,2       ,volé\n",
		"key \tnote\tvalue \na\t\t1\nb   \t\t2     \n",
		"key,value,\"Notes, internal\"\na,1,n\nb,  2,n\n",
		"value |key\n1|a\n2     |b\n",
		"key,note,value\na,n,1\nb,\"x\ny\", 2\n",
	} {
		requireRefusal(t, text, 3, "--padding")
		requireValues(t, FileOptions{Padding: TrimPadding}, text, sampleValues)
	}
	requireValues(t, FileOptions{Padding: KeepPadding}, "key, value\na, 1\nb,2 \n", map[string]string{"a": " 1", "b": "2 "})
}

func TestQuotedSpacesAreData(t *testing.T) {
	for _, text := range []string{"key,value\na,\" 1 \"\n", "key, value\na,  \" 1 \"\n", "key,value_base64\na,IDEg\n", "key,note,value\na, n ,\" 1 \"\n"} {
		for _, padding := range []PaddingMode{"", TrimPadding} {
			requireValues(t, FileOptions{Padding: padding}, text, map[string]string{"a": " 1 "})
		}
	}
}

func TestLinesWithoutDataAreSkippedWithWarning(t *testing.T) {
	for _, text := range []string{
		"key,value\r\na,1\r\nb,2\r\n\r\n(2 rows affected)\r\n",
		"# exported 2027-01-01 by ops\nkey,value\na,1\nb,2\n",
		"Cards\nExported,May,2027\nkey,value\na,1\nb,2\n",
		"key|value\na|1\nb|2\n(2 rows)\n",
		"key,value\r\na,1\r\n\ufeffid,value,key\r\n7,2,b\r\n",
		"key,value\r\na,1\r\n\ufeffvalue,key\r\n2,b\r\n",
	} {
		var target testTarget
		target.requireImport(t, text, Counts{Total: 2, Loaded: 2})
		require.Equal(t, sampleValues, target.getValues(), text)
		require.NotEmpty(t, target.warnings, text)
	}
}

func TestRowThatOnlyResemblesLayoutIsLoaded(t *testing.T) {
	for text, expected := range map[string]map[string]string{
		"key,value\n-,---\n---,-----\n":          {"-": "---", "---": "-----"},
		"key,value\n---,\n(2 rows),1\n":          {"---": "", "(2 rows)": "1"},
		"key,value\n\"---\",-----\n\"sep=\",\n":  {"---": "-----", "sep=": ""},
		"value,key\n\"sep=;\nname;limit\n\",a\n": {"a": "sep=;\nname;limit\n"},
		"key,value\nkey,1\nNew York,\n#b,2\n":    {"key": "1", "New York": "", "#b": "2"},
	} {
		requireValues(t, FileOptions{}, text, expected)
	}
}

func TestExpiryTimesOfSQLServer(t *testing.T) {
	var target testTarget
	target.requireImport(t, "key,value,expires_at\na,1,NULL\nb,2,2100-01-01 02:00:00.0000000 +02:00\n", Counts{Total: 2, Loaded: 2})
	require.Equal(t, newRecord("1", 0), target.records["a"])
	require.Equal(t, newRecord("2", 4102444800000), target.records["b"])
}

func TestPipeIsDecodedOnce(t *testing.T) {
	target := testTarget{options: FileOptions{Encoding: charmap.Windows1252}}
	counts, err := target.importFiles(t, iotest.HalfReader(strings.NewReader("Cards\nkey,value\n"+formatRows(0, 20_000, "Zo\xeb"))))
	require.NoError(t, err)
	require.Equal(t, Counts{Total: 20_000, Loaded: 20_000}, counts)
	require.Equal(t, newRecord("Zoë", 0), target.records["k19999"])
	require.Len(t, target.warnings, 1)
}

func TestEachFileHasItsOwnFormat(t *testing.T) {
	var target testTarget
	counts, err := target.importFiles(t, strings.NewReader("Cards\nkey,value\na,1"), strings.NewReader(""),
		strings.NewReader("Limits;May;2027\nvalue;key\n2;b\n3;\n"), strings.NewReader(`{"key":"a","value":"later"}`))
	require.NoError(t, err)
	require.Equal(t, Counts{Total: 4, Loaded: 2, Skipped: 1, Rejected: 1}, counts)
	require.Equal(t, sampleValues, target.getValues())
	require.Equal(t, []string{`"file2": line 4: key is empty`}, target.rejections)
	requirePrefixes(t, target.warnings, `"file0": the text above`, `"file0": line 3 has no line ending`, `"file1": the input is empty`, `"file2": the text above`)

	target = testTarget{}
	_, err = target.importFiles(t, strings.NewReader("key,value\na,1\n"), strings.NewReader("key,value\nb,2 \n"))
	require.ErrorContains(t, err, `"file1": line 2: `)
	require.Zero(t, target.writeCount)
}

func TestCheckpointCoversSeveralFiles(t *testing.T) {
	path, target := filepath.Join(t.TempDir(), "checkpoint"), testTarget{failingWriteCount: 1700}
	first, second := "key,value\n"+formatRows(0, 1500, "1"), "key,value\n"+formatRows(1500, 1500, "2")
	resumeImport := func(first, second string) (_ Counts, err error) {
		target.checkpoint, err = OpenCheckpoint(t.Context(), path, &target.history, false)
		require.NoError(t, err)
		target.writeCount = 0
		return target.importFiles(t, strings.NewReader(first), strings.NewReader(second))
	}
	_, err := resumeImport(first, second)
	require.ErrorIs(t, err, errInjected)
	_, err = resumeImport(second, first)
	require.ErrorIs(t, err, errChangedInput)
	_, err = resumeImport(first, second)
	require.NoError(t, err)
	require.Equal(t, 1500, target.writeCount)
	require.Len(t, target.records, 3000)
}

// "b,2" is both a complete last row and the start of "b,200".
func TestRowThatMayBeTruncatedCausesWarning(t *testing.T) {
	for lastRow, expectedWarnings := range map[string][]string{
		"b,2": {"line 3 has no line ending"}, "b,2\n": nil, "b,2\r": nil, "b,2\x1a": nil, `b,"2"`: nil,
	} {
		var target testTarget
		target.requireImport(t, "key,value\na,1\n"+lastRow, Counts{Total: 2, Loaded: 2})
		requirePrefixes(t, target.warnings, expectedWarnings...)
	}
}

func TestEndOfFileMarkIsNoData(t *testing.T) {
	for _, lastRow := range []string{"b,2\x1a", "b,\"2\"\x1a", "b,2\r\n\x1a"} {
		requireValues(t, FileOptions{}, "key,value\r\na,1\r\n"+lastRow, sampleValues)
	}
	requireValues(t, FileOptions{}, "key,value\na,1\x1a\nb,\"2\x1a\"", map[string]string{"a": "1\x1a", "b": "2\x1a"})
}
