package command

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
)

func TestOnlyAPipelineOfSingleKeyCommandsCanRenewSeveralKeys(t *testing.T) {
	for name, test := range map[string]struct {
		isPipeline    bool
		secondCommand string
		watches       []Watch
		isExpected    bool
	}{
		"pipeline":            {true, "PERSIST {a}2", nil, true},
		"pipeline with ONCE":  {true, "ONCE {a}id 60 PERSIST {a}2", nil, true},
		"transaction":         {false, "PERSIST {a}2", nil, false},
		"command of two keys": {true, "DEL {a}2 {a}3", nil, false},
		"watch":               {true, "PERSIST {a}2", []Watch{{Key: []byte("{a}3")}}, false},
	} {
		call := &Call{RecordKey: keyvalue.NewDeduplicationKey("", []byte("session")), Sequence: 1, IsPipeline: test.isPipeline}
		request, err := ParseCall(2, call, test.watches, [][][]byte{bytes.Fields([]byte("PERSIST {a}1")), bytes.Fields([]byte(test.secondCommand))})
		require.NoError(t, err, name)
		require.Equal(t, test.isExpected, request.CanRenewKey(), name)
	}
}
