package main

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClassifyStack(t *testing.T) {
	const systemCall = "internal/runtime/syscall/linux.Syscall6"
	for expected, names := range map[workKind][]string{
		computation: {"runtime.memmove", "leasekv/internal/storage/logstore.(*Store).Apply"},
		socketCalls: {systemCall, "leasekv/internal/redis/resp.sendBytes"},
		fileCalls:   {systemCall, "leasekv/internal/base/disk.(*osFile).ReadAt", "leasekv/internal/redis/resp.(*connection).readLocally"},
		scheduling:  {systemCall, "runtime.netpoll", "runtime.schedule"},
	} {
		require.Equal(t, expected, classifyStack(names), names)
	}
}

func TestFormatQuantiles(t *testing.T) {
	values := []float64{math.Inf(1), 9, 8, 7, 6, 5, 4, 3, 2, 1}
	require.Equal(t, "5.00; 9.00; failed", formatQuantiles(values, func(value float64) float64 { return value }))
}
