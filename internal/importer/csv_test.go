package importer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAmbiguousHeaderFailsImport(t *testing.T) {
	for _, text := range []string{
		"key,value,matched_by,changed_field\ncard:1,frozen,key,value\ncard:2,frozen,pan,state\n",
		"key,value,expires_at\nKey,Value,2090-01-01T00:00:00Z\na,1,2090-01-01T00:00:00Z\n",
	} {
		_, err := new(testTarget).importText(t, text)
		require.ErrorContains(t, err, "line 2 is both a valid row and a header")
	}
	for _, header := range []string{"Note,value,key", "key,value,comment", "value,key"} {
		_, err := new(testTarget).importText(t, "key,value,note\n"+header+"\n")
		require.NoError(t, err, header)
	}
}
