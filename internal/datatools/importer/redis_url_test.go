package importer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"syscall"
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

func TestSourceErrorNamesTheLikelyCause(t *testing.T) {
	for cause, expected := range map[error]string{
		io.EOF:                   "requires TLS",
		syscall.ECONNRESET:       "requires TLS",
		context.DeadlineExceeded: "no reply in time",
		tls.RecordHeaderError{}:  "does not use TLS",
		errors.New("NOAUTH Authentication required."):              "VALKEYCLI_AUTH",
		errors.New(`redis: can't parse map reply: "HTTP/1.1 400"`): "does not speak the Redis protocol",
	} {
		require.ErrorContains(t, newSourceError("127.0.0.1:7000", cause), expected)
	}
}
