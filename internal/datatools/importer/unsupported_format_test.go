package importer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnsupportedFormatIsNamedBeforeAnyWrite(t *testing.T) {
	const rows = "\nkey,value\na,1\n" // An archive can contain them uncompressed.
	for input, expected := range map[string]string{
		"\x1f\x8b\x08" + rows:                     "gzip",
		"\x28\xb5\x2f\xfd" + rows:                 "zstd",
		"\xfd7zXZ\x00" + rows:                     "xz",
		"PK\x03\x04" + rows:                       "ZIP",
		"REDIS0011\xfa" + rows:                    "RDB",
		"VALKEY080\xfa" + rows:                    "RDB",
		"*2\r\n$6\r\nSELECT\r\n$1\r\n0\r\n":       "RESP",
		"k\x00e\x00y\x00,\x00v\x00":               "UTF-16",
		"\x00k\x00e\x00y\x00,\x00v":               "UTF-16",
		"[\n{\"key\":\"a\",\"value\":\"1\"}\n]\n": "JSON array",
	} {
		var target testTarget
		_, err := target.importText(t, input)
		require.ErrorContains(t, err, expected)
		require.Zero(t, target.writeCount, expected)
	}
	for _, title := range []string{"[export]", "REDIS export", "*2"} {
		_, err := new(testTarget).importText(t, title+rows)
		require.NoError(t, err, title)
	}
}
