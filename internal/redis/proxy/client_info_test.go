package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func TestClientInfoIsVerbatimOnlyInRESP3(t *testing.T) {
	stalltest.Run(t, func(t testing.TB) {
		cluster := startProxy(t, newOptions(testTimeout, testTimeout))
		cluster.connectClient("CLIENT INFO").expectReplies("$")
		client := cluster.connectClient("HELLO 3", "CLIENT INFO")
		client.expectReplies("")
		reply, err := client.reader.ReadEncodedReply()
		require.NoError(t, err)
		require.Regexp(t, `^=\d+\r\ntxt:id=.* resp=3\n\r\n$`, string(reply))
	})
}
