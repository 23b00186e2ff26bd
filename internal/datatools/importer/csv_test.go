package importer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/testing/knownissue"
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

func TestTitleAboveOnlyALaterHeaderStopsImport(t *testing.T) {
	for _, title := range []string{
		"Limits,", "limits,\n,", "Sheet2,", "Limits:,", `"Limits, May 2027",""`, "# limits, May", "#limits,May", "限度額,",
		"Spending limits,\nExported,2027-01-01\nOwner,\n",
	} {
		var target testTarget
		_, err := target.importText(t, "key,value\ncard:1,1\n"+title+"\nkey,value\ncard:2,2\n")
		require.ErrorContains(t, err, "line 3 is either a row or the title of the next header;", title)
		require.Empty(t, target.records)
	}
}

func TestTitleInEarlierBatchIsReportedAsLoaded(t *testing.T) {
	_, err := new(testTarget).importText(t, "key,value\n"+formatRows(0, maxBatchLength-1, "1")+"Limits,\nkey,value\n")
	require.ErrorContains(t, err, "the title of the next header, and may have been loaded")
}

func TestEmptyValueAboveLaterHeaderIsLoaded(t *testing.T) {
	for _, rows := range []string{
		"card:1,1\ntoken:abc,\n", "xK3f,\nAb4q,\nabcq,\n", "xK3f,1\nrPTUHoWZ,\n", "card:1,1\n4111111111111111,\n", "Alice,\nBob,\n", "New York,1\nSan Jose,\n",
		"card:1,1\nann@example.com,\n", "card:1,1\nMaintenance,\ncard:2,2\n", "card:1,1\na,\nb,1\nc,1\nd,1\ne,1\nf,\n",
		"merchant:1,a\nmerchant:Cafe 21,\n", "merchant:1,a\nmerchant:2,\n\"merchant:corner shop\",\"\"\n",
	} {
		rowCount := int64(strings.Count(rows, "\n") + 1)
		new(testTarget).requireImport(t, "key,value\n"+rows+"key,value\nLast row,\n", Counts{Total: rowCount, Loaded: rowCount})
	}
}

func TestRowThatMayBeTitleCausesWarning(t *testing.T) {
	var target testTarget
	target.requireImport(t, "key,value\nAlice,1\nBob,\nkey,value\n", Counts{Total: 2, Loaded: 2})
	requirePrefixes(t, target.warnings, "line 3 is read as a row", "line 4 is read as the header")
}

func TestTitleThatResemblesTheRowsIsNotLoaded(t *testing.T) {
	for _, rows := range []string{"Alice,1\nLimits,\n", "card:1,1\nLimits,May\n", "card:1,1\nLimits,\n09/01/2027,10:15\n"} {
		var target testTarget
		_, _ = target.importText(t, "key,value\n"+rows+"key,value\nb,2\n") // A refusal would be correct.
		assert.NotContains(knownissue.ExpectFailure(t, "csv-title-resembles-row"), target.records, "Limits")
	}
}

func TestPaddingThatResemblesDataIsNotLoaded(t *testing.T) {
	for _, text := range []string{
		"key   ,value   ,expires_at\ncard:3,volé   ,\n",    // The width is in bytes.
		"key,value   \ncard:3,lost    \ncard:4,stolen  \n", // Only the value column has a fixed width.
	} {
		var target testTarget
		_, _ = target.importText(t, text) // A refusal would be correct.
		assert.NotContains(knownissue.ExpectFailure(t, "csv-title-resembles-row"), target.getValues()["card:3"], " ")
	}
}

func TestPaddedValueWithoutUnderlineIsRejected(t *testing.T) {
	for _, text := range []string{
		"key,value\nabc,found\ndef,lost \n",
		"key   ,value   \r\ncard:1,verified\r\ncard:2,      17\r\n",
		"key   ,value\ncard:1,verified\ncard:2,      17\n", // An editor has removed the trailing spaces.
		"key   \tvalue \tnote\ncard:1\tfrozen\tn\ncard:2\tvolé  \tn\n",
		"value |key\nfrozen|card:1\n      |card:2\n",
	} {
		var target testTarget
		target.requireImport(t, text, Counts{Total: 2, Loaded: 1, Rejected: 1})
		require.Regexp(t, `^line 3: value ".*" may be padded`, target.rejections[0])
	}
}

func TestSpacesOutsideFixedWidthColumnsAreLoaded(t *testing.T) {
	for _, text := range []string{
		"key,value\na,1\nabc,lost \n", "key,value\nabc,\"lost \"\n", "key,value  \nabc,\"lost \"\n", "key ,value\nabc,lost \n",
		"key,value_base64\nabc,bG9zdCA=\n",
	} {
		var target testTarget
		_, err := target.importText(t, text)
		require.NoError(t, err)
		require.Equal(t, "lost ", target.getValues()["abc"], text)
	}
}
