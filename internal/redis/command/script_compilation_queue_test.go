package command

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/script"
)

func TestCompilationWaitsUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry, source := new(ScriptRegistry), "return 1"+strings.Repeat(" ", script.MaxQuickSourceSize)
		getDeadline := func() time.Time { return time.Now().Add(time.Second) }
		resolveSource := func(source string) error {
			arguments := buildScriptCommand("EVAL SOURCE 1 a", source)
			_, _, err := registry.ResolveScript(FindSpec(arguments[0]), arguments, getDeadline)
			return err
		}
		require.True(t, registry.slowCompilations.acquireTurn(len(source), time.Now()))
		startedAt := time.Now()
		require.NoError(t, resolveSource("return 1"))
		require.ErrorIs(t, resolveSource(source), ErrCompilationTimeout)
		_, err := registry.ExecuteSubcommand(nil, buildScriptCommand("SCRIPT LOAD SOURCE", source), getDeadline())
		require.ErrorIs(t, err, errLoadTimeout)
		require.Equal(t, 2*time.Second, time.Since(startedAt))

		registry.slowCompilations.releaseTurn()
		require.NoError(t, resolveSource(source))
	})
}

func TestSmallestSourceIsCompiledFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue compilationQueue
		require.True(t, queue.acquireTurn(0, time.Now()))
		sourceSizes := make(chan int)
		for _, sourceSize := range []int{30_000, 600, 2000} {
			go func() {
				assert.True(t, queue.acquireTurn(sourceSize, time.Now().Add(time.Second)))
				sourceSizes <- sourceSize
				queue.releaseTurn()
			}()
			synctest.Wait()
		}
		queue.releaseTurn()
		require.Equal(t, []int{600, 2000, 30_000}, []int{<-sourceSizes, <-sourceSizes, <-sourceSizes})
	})
}
