package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseMaxFreePort(t *testing.T) {
	for ephemeralRange, expected := range map[string]int{
		"32768\t60999\n": 32767, "16384\t32767\n": 16383, "20000\t60999\n": 19999,
		"1024\t65535\n": 16383, "49152\t65535\n": 32767, "": 32767,
	} {
		require.Equal(t, expected, parseMaxFreePort(ephemeralRange), "range %q", ephemeralRange)
	}
}
