package importer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAmbiguousHeaderFailsImport(t *testing.T) {
	for _, text := range []string{
		"key,value,matched_by,changed_field\ncard:1,frozen,key,value\ncard:2,frozen,pan,state\n",
		"key,value,expires_at\nKey,Value,2090-01-01T00:00:00Z\na,1,2090-01-01T00:00:00Z\n",
		"key,value\nvalue,key\na,1\n",
		"key,value,note\nNote,value,key\na,1,n\n",
		"key,value\nkey, value\na, 1\n",
		"key,value,expires_at\ncard:1,key,value\na,1,2090-01-01T00:00:00Z\n",
		"key,value,note\na,1,key,value,note\n", // The first file lacks its last line ending.
	} {
		var target testTarget
		_, err := target.importText(t, text)
		require.ErrorContains(t, err, "line 2 is either a row or a header", text)
		require.Empty(t, target.records)
	}
}

func TestRowThatMayBeHeaderOfSameColumnsIsRejected(t *testing.T) {
	for _, text := range []string{"key,value\nKey,Value\na,1\n", "key,value,note\nkey,value,comment\na,1,n\n"} {
		var target testTarget
		target.requireImport(t, text, Counts{Total: 2, Loaded: 1, Rejected: 1})
		requirePrefixes(t, target.rejections, "line 2: the line is either a row or a header")
		require.Equal(t, map[string]string{"a": "1"}, target.getValues())
	}
}

func TestLinesWithoutDataAreSkippedWithWarning(t *testing.T) {
	for _, text := range []string{
		"key,value\r\na,1\r\nb,2\r\n\r\n(2 rows affected)\r\n",
		"# exported 2027-01-01, by ops\nkey,value\na,1\nkey,value\nb,2\n",
		"Cards,\nkey,value\na,1\nkey,value\nb,2\n",
		"key|value\na|1\nb|2\n(2 rows)\n",
		"key,value\na,1\nkey,value\nb,2\n",
		"key,value\na,1\nkey,value,note\nb,2,n\n",
		"key,value\r\na,1\r\n\ufeffid,value,key\r\n7,2,b\r\n",
		"key,value\r\na,1\r\n\ufeffvalue,key\r\n2,b\r\n",
	} {
		var target testTarget
		target.requireImport(t, text, Counts{Total: 2, Loaded: 2})
		require.Equal(t, map[string]string{"a": "1", "b": "2"}, target.getValues(), text)
		require.NotEmpty(t, target.warnings, text)
	}
}

func TestRowThatOnlyResemblesLayoutIsLoaded(t *testing.T) {
	for text, expected := range map[string]map[string]string{
		"key,value\n-,---\n---,-----\n":               {"-": "---", "---": "-----"},
		"key,value\n---,\n(2 rows),1\n":               {"---": "", "(2 rows)": "1"},
		"key,value\n\"---\",-----\n\"sep=\",\n":       {"---": "-----", "sep=": ""},
		"value,key\n\"sep=;\nname;limit\n\",a\n":      {"a": "sep=;\nname;limit\n"},
		"key,value \na,\"1 \"\nb, 2\n":                {"a": "1 ", "b": " 2"},
		"key,value\na,\nkey,value\n#b,2\nkey,value\n": {"a": "", "#b": "2"},
	} {
		var target testTarget
		target.requireImport(t, text, Counts{Total: int64(len(expected)), Loaded: int64(len(expected))})
		require.Equal(t, expected, target.getValues())
	}
}

func TestRowThatMayBeLayoutIsRejected(t *testing.T) {
	for text, expected := range map[string]string{
		"key,value\r\n---,-----\r\na,1\r\nb,2\r\n\r\n(2 rows affected)\r\n": "line 2: the line is either a row or the underline",
		"key,value,expires_at\n---,-----,----------\na,1,\nb,2,\n":          "line 2: the line is either a row or the underline",
		"key,id,value\n---,--,-----\na,7,1\nb,8,2\n":                        "line 2: the line is either a row or the underline",
		"|key|value|\n|:---|---:|\n|a|1|\n|b|2|\n":                          "line 2: the line is either a row or the underline",
		"sep=,\r\nkey,value\r\na,1\r\nsep=,\r\nkey,value\r\nb,2\r\n":        "line 4: the line is either a row or Excel's",
		"Cards\n,\nkey,value\na,1\nLimits\n,\nkey,value\nb,2\n":             "line 5: the row has 1 fields",
	} {
		var target testTarget
		target.requireImport(t, text, Counts{Total: 3, Loaded: 2, Rejected: 1})
		requirePrefixes(t, target.rejections, expected)
		require.Equal(t, map[string]string{"a": "1", "b": "2"}, target.getValues())
	}
}

func TestPaddedValueOfFixedWidthColumnIsRejected(t *testing.T) {
	var target testTarget
	target.requireImport(t, "key,value\n---,-----\nabc,found\ndef,lost \nghi,   17\n", Counts{Total: 4, Loaded: 1, Rejected: 3})
	requirePrefixes(t, target.rejections, "line 2: ", `line 4: value "lost " may be padded`, `line 5: value "   17" may be padded`)
}

func TestTitleRowOfConcatenatedFileIsNotLoadedSilently(t *testing.T) {
	for _, text := range []string{"Cards,\nkey,value\na,1\nLimits,\n,\nkey,value\nb,2\n", "# cards, May\nkey,value\na,1\n# limits, May\nkey,value\nb,2\n"} {
		_, err := new(testTarget).importText(t, text)
		require.ErrorContains(t, err, "line 4 is either a row or the title of the next header")
	}
}

func TestTitleOfSeveralRowsIsNotLoadedSilently(t *testing.T) {
	const header = "Cards,\nExported,May\nkey,value\n"
	_, err := new(testTarget).importText(t, header+"a,1\n"+header+"b,2\n")
	require.ErrorContains(t, err, "line 5 is either a row or the title of the next header")
	new(testTarget).requireImport(t, header+"a,\nb,2\nc,3\nkey,value\nd,4\n", Counts{Total: 4, Loaded: 4})
}

func TestExpiryTimesOfSQLServer(t *testing.T) {
	var target testTarget
	target.requireImport(t, "key,value,expires_at\na,1,NULL\nb,2,2100-01-01 02:00:00.0000000 +02:00\n", Counts{Total: 2, Loaded: 2})
	require.Equal(t, newRecord("1", 0), target.records["a"])
	require.Equal(t, newRecord("2", 4102444800000), target.records["b"])
}
