package resp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandInfoHasSetsOnlyInRESP3(t *testing.T) {
	const expected = "*1 *10 $3 get :2 ~1 +readonly :1 :1 :1 ~1 +@read ~0 ~0 ~0 "
	client := startSite(t, Options{}).dialServer(t, 0)
	for version, setMarker := range map[string]string{"2": "*", "3": "~"} {
		client.sendCommands("HELLO "+version, "COMMAND INFO get")
		client.readReply()
		reply, err := client.reader.ReadEncodedReply()
		require.NoError(t, err)
		require.Equal(t, strings.ReplaceAll(expected, "~", setMarker), strings.ReplaceAll(string(reply), "\r\n", " "))
	}
}
