package runner

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
)

// A read refers to its reply, which no budget counts once it is sent.
func TestBatchRetainsNoFinishedRead(t *testing.T) {
	reply := new([1 << 10]byte)
	weakReply, isRetained := weak.Make(reply), true
	batch := &readBatch{reads: []func(){
		func() { reply[0]++ },
		func() {
			runtime.GC()
			isRetained = weakReply.Value() != nil
		},
	}}
	new(ReadDelayer).runBatch(batch, time.Now())
	require.False(t, isRetained)
}
