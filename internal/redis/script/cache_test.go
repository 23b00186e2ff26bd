package script

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheEvictsUnusedScripts(t *testing.T) {
	var cache Cache
	loadScript := func(index int) *Script {
		script, err := cache.LoadScript(fmt.Appendf(nil, "return %d%s", index, strings.Repeat(" ", 60_000)))
		require.NoError(t, err)
		return script
	}
	used, unused := loadScript(0), loadScript(1)
	require.Same(t, used, loadScript(0))
	for index := range 2 * maxCacheSize / used.estimateMemory() {
		loadScript(2 + index)
		require.Same(t, used, cache.GetScript(used.SHA))
		require.LessOrEqual(t, cache.size, maxCacheSize)
	}
	require.Nil(t, cache.GetScript(unused.SHA))
	require.Zero(t, testing.AllocsPerRun(10, func() { cache.GetScript(used.SHA) }))
	cache.FlushScripts()
	require.Nil(t, cache.GetScript(used.SHA))
}

func TestCacheStaysWithinItsShareOfTheMemory(t *testing.T) {
	cache := Cache{MemoryBytes: 2 * minCacheSize}
	for index := range 100 {
		script, err := cache.LoadScript(fmt.Appendf(nil, "return %d%s", index, strings.Repeat(" ", 60_000)))
		require.NoError(t, err)
		require.Same(t, script, cache.GetScript(script.SHA))
		require.LessOrEqual(t, cache.size, cache.MemoryBytes)
	}
}
