package datadir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryDamagedByteOfContentIsDetected(t *testing.T) {
	const expected = `{"timestamp": 1}`
	directory, err := Open(t.TempDir(), Options{NodeID: 1, NodeName: "tokyo-1"})
	require.NoError(t, err)
	defer directory.Close()
	for _, name := range []string{configurationFileName, settingsFileName} {
		path := directory.GetPath(name)
		withoutChecksum := append(directory.GetOwnership().Owner.AppendTo([]byte(configurationMagic)), expected...)
		require.NoError(t, os.WriteFile(path, withoutChecksum, 0o600))
		require.NoError(t, directory.FinishMigration())
		content, err := directory.loadOwnedFile(name)
		require.NoError(t, err)
		require.JSONEq(t, expected, string(content))
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		for offset := len(stored) - len(expected); offset < len(stored); offset++ {
			stored[offset] ^= 1
			require.NoError(t, os.WriteFile(path, stored, 0o600))
			_, err := directory.loadOwnedFile(name)
			require.ErrorContains(t, err, "checksum mismatch in "+path)
			stored[offset] ^= 1
		}
		require.NoError(t, os.Remove(path))
	}
}
