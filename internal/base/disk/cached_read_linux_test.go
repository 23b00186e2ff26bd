package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

func TestCachedReadFillsFromTmpfs(t *testing.T) {
	var fileSystem unix.Statfs_t
	if unix.Statfs("/dev/shm", &fileSystem) != nil || uint32(fileSystem.Type) != unix.TMPFS_MAGIC {
		t.Skip("/dev/shm is not a tmpfs")
	}
	created, err := os.CreateTemp("/dev/shm", "leasekv-")
	require.NoError(t, err)
	defer func() { require.NoError(t, os.Remove(created.Name())) }()
	content := bytes.Repeat([]byte("content"), 1000)
	_, err = created.Write(content)
	require.NoError(t, errors.Join(err, created.Close()))
	file, err := OS{}.OpenFile(created.Name(), 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.(*osFile).prepareProbes(int(file.(*osFile).Fd()), int64(len(content))))
	buffer := make([]byte, 2000)
	require.Equal(t, Filled, file.ReadCached(buffer, 3000))
	require.Equal(t, content[3000:5000], buffer)
	require.NotEqual(t, Filled, file.ReadCached(buffer, 6000), "the range exceeds the file")
}
