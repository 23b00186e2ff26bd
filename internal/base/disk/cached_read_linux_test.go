package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCachedReadStartsNoDiskRead(t *testing.T) {
	t.Run("preferred probe", func(t *testing.T) { checkCachedReads(t, (*osFile).prepareProbes) })
	t.Run("mincore", func(t *testing.T) { checkCachedReads(t, (*osFile).mapForProbes) })
}

func checkCachedReads(t *testing.T, prepareProbes func(file *osFile, descriptor int, length int64) error) {
	path, content := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte("content"), 1<<17)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := OS{}.OpenFile(path, 0)
	require.NoError(t, err)
	require.NoError(t, file.SyncData())
	file.Advise(DisableReadahead, 0, 0)
	descriptor := int(file.(*osFile).Fd())
	require.NoError(t, prepareProbes(file.(*osFile), descriptor, 2*int64(len(content))))
	file.Advise(Evict, 0, 0)
	const offset = 5000
	buffer := make([]byte, 2*os.Getpagesize())
	isResident, isKnown := file.(*osFile).probeResidency(descriptor, offset, len(buffer))
	require.True(t, isKnown)
	if isResident {
		t.Skip("the file system of the temporary directory does not evict pages")
	}
	_, err = file.ReadAt(buffer[:1], offset) // The first page is resident.
	require.NoError(t, err)
	for range 100_000 { // A disk read that the first call had started would end meanwhile.
		require.Equal(t, Pending, file.ReadCached(buffer, offset))
	}
	_, err = file.ReadAt(make([]byte, len(buffer)), offset)
	require.NoError(t, err)
	result := file.ReadCached(buffer, offset)
	require.NotEqual(t, Pending, result)
	if result == Filled { // The file system may lack RWF_NOWAIT.
		require.Equal(t, content[offset:][:len(buffer)], buffer)
	}

	require.NoError(t, file.Close())
	require.ErrorIs(t, file.Close(), os.ErrClosed)
	mappings, err := os.ReadFile("/proc/self/maps")
	require.NoError(t, err)
	require.NotContains(t, string(mappings), path)
}
