package importer

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSchemesOfRedisAndValkey(t *testing.T) {
	for scheme, usesTLS := range map[string]bool{"redis": false, "REDISS": true, "valkey": false, "valkeys": true} {
		options, err := parseRedisURL(scheme + "://reader:a%2Fb@c@127.0.0.1:7000/2")
		require.NoError(t, err)
		require.Equal(t, []any{"reader", "a/b@c", "127.0.0.1:7000", 2, usesTLS}, []any{options.Username, options.Password, options.Addr, options.DB, options.TLSConfig != nil})
	}
}

func TestStartOfPasswordIsNotUsedAsAddress(t *testing.T) {
	for _, password := range []string{"123#abc", "123?abc", "123/abc", "a@b#c"} {
		_, err := parseRedisURL("redis://reader:" + password + "@127.0.0.1")
		require.Equal(t, errInvalidURL, err, password)
	}
}

func TestSourceErrorOmitsEchoedArguments(t *testing.T) {
	err := newSourceError("127.0.0.1:7000", errors.New("ERR unknown command 'auth', with args beginning with: 'hunter2' "))
	require.EqualError(t, err, "read the source 127.0.0.1:7000: ERR unknown command 'auth'")
}
