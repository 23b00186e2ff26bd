package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

// keyPair has the lines of a recipients file and an identity file.
type keyPair struct{ publicKey, privateKey string }

func generateX25519Pair(t *testing.T) keyPair {
	identity, err := age.GenerateX25519Identity() //nolint:staticcheck // Backups accept these keys too.
	require.NoError(t, err)
	return keyPair{identity.Recipient().String(), identity.String()}
}

func generateHybridPair(t *testing.T) keyPair {
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	return keyPair{identity.Recipient().String(), identity.String()}
}

func writeKeyFile(t *testing.T, lines ...string) (path string) {
	path = filepath.Join(t.TempDir(), "keys")
	require.NoError(t, os.WriteFile(path, []byte("# comment\n"+strings.Join(lines, "\n")), 0o600))
	return path
}

func parseRecipients(t *testing.T, lines ...string) Recipients {
	recipients, err := LoadRecipients(writeKeyFile(t, lines...))
	require.NoError(t, err)
	return recipients
}

func parseIdentities(t *testing.T, lines ...string) Identities {
	identities, err := LoadIdentities(writeKeyFile(t, lines...))
	require.NoError(t, err)
	return identities
}

func (c *modelCluster) runEncryptedBackup(t *testing.T, store *memoryStore, recipients Recipients) error {
	job := c.newCreateJob(store)
	job.Recipients = recipients
	_, err := job.Run(t.Context())
	return err
}

// requireHiddenText fails if text is in an object, or in what it decompresses to. It returns the decrypted data files.
func requireHiddenText(t *testing.T, store *memoryStore, identities Identities, text string) (plaintext []byte) {
	t.Helper()
	for name, content := range store.objects {
		decompressed, _ := decompressor.DecodeAll(content, nil)
		require.NotContains(t, string(content)+string(decompressed), text, name)
		if name != manifestName && !strings.HasSuffix(name, ".page") {
			reader, err := age.Decrypt(bytes.NewReader(content), identities.keys...)
			require.NoError(t, err, name)
			compressed, err := io.ReadAll(reader)
			require.NoError(t, err)
			plaintext, err = decompressor.DecodeAll(compressed, plaintext)
			require.NoError(t, err)
		}
	}
	return plaintext
}

func TestEncryptedBackupFollowsResumesPrunesAndRestores(t *testing.T) {
	for name, generatePair := range map[string]func(*testing.T) keyPair{"X25519": generateX25519Pair, "post-quantum": generateHybridPair} {
		t.Run(name, func(t *testing.T) {
			first, second := generatePair(t), generatePair(t)
			recipients, identities := parseRecipients(t, first.publicKey, second.publicKey), parseIdentities(t, first.privateKey)
			source, store := newModelCluster(pageFileCount), newMemoryStore()
			source.setValues("secret-a", "secret-1", "secret-b", "secret-2")
			store.remainingWriteCount, store.appliesFailedWrite = 2, true
			require.ErrorIs(t, source.runEncryptedBackup(t, store, recipients), errInjected)
			requireHiddenText(t, store, identities, "secret")

			follower := source.newCreateJob(store)
			follower.Follows, follower.Recipients = true, parseRecipients(t, second.publicKey, first.publicKey, second.publicKey)
			ctx, stop := context.WithCancel(t.Context())
			result := startCreateJob(ctx, follower)
			waitForManifest(t, store, func(m *manifest) bool { return len(m.Windows) > 0 })
			_, err := Prune(t.Context(), store, identities, recipients, time.Now(), new(Progress))
			require.NoError(t, err)
			source.setValues("secret-a", "", "secret-c", "secret-3")
			stop()
			require.NoError(t, <-result)
			require.Contains(t, string(requireHiddenText(t, store, identities, "secret")), "secret-3")
			require.NotContains(t, string(store.objects[manifestName]), first.publicKey)
			require.Contains(t, string(store.objects[manifestName]), `"format_version":4`, "earlier releases must refuse it")

			summary, err := Prune(t.Context(), store, identities, recipients, time.Now(), new(Progress))
			require.NoError(t, err)
			require.True(t, summary.IsEncrypted)
			require.NotContains(t, string(requireHiddenText(t, store, identities, "secret")), "secret-1")
			target := newModelCluster(2)
			restore := target.newRestoreJob(store, nil)
			restore.Identities = parseIdentities(t, generatePair(t).privateKey, second.privateKey)
			_, err = restore.Run(t.Context())
			require.NoError(t, err)
			target.requireValues(t, "secret-b", "secret-2", "secret-c", "secret-3")
		})
	}
}

// requireReadRefusal checks that verify and restore fail with the expected text, before any write.
func requireReadRefusal(t *testing.T, store *memoryStore, identities Identities, expected string) {
	t.Helper()
	_, err := Verify(t.Context(), store, identities, new(Progress))
	require.ErrorContains(t, err, expected)
	restore := newModelCluster(1).newRestoreJob(store, t.FailNow)
	restore.Identities = identities
	_, err = restore.Run(t.Context())
	require.ErrorContains(t, err, expected)
	require.True(t, IsRefusal(err))
}

func TestOtherKeysAreRefusedWithoutAChange(t *testing.T) {
	pair, other := generateX25519Pair(t), generateX25519Pair(t)
	recipients, identities := parseRecipients(t, pair.publicKey), parseIdentities(t, pair.privateKey)
	source, plain, encrypted := newModelCluster(1), newMemoryStore(), newMemoryStore()
	source.setValues("a", "1")
	source.createBackup(t, plain)
	require.NoError(t, source.runEncryptedBackup(t, encrypted, recipients))
	plainObjects, encryptedObjects := maps.Clone(plain.objects), maps.Clone(encrypted.objects)
	source.setValues("b", "2")
	requirePruneRefusal := func(store *memoryStore, identities Identities, recipients Recipients, expected string) {
		_, err := Prune(t.Context(), store, identities, recipients, time.Now(), new(Progress))
		require.ErrorContains(t, err, expected)
	}

	for expected, invalid := range map[string]Recipients{
		"is encrypted; pass --recipients-file": {},
		"to change them":                       parseRecipients(t, other.publicKey),
		"but those of --recipients-file":       parseRecipients(t, pair.publicKey, other.publicKey),
	} {
		require.ErrorContains(t, source.runEncryptedBackup(t, encrypted, invalid), expected)
		requirePruneRefusal(encrypted, identities, invalid, expected)
	}
	for expected, invalid := range map[string]Identities{"is encrypted; pass --identity-file": {}, "no key of --identity-file": parseIdentities(t, other.privateKey)} {
		requireReadRefusal(t, encrypted, invalid, expected)
		requirePruneRefusal(encrypted, invalid, recipients, expected)
	}
	require.ErrorContains(t, source.runEncryptedBackup(t, plain, recipients), "is not encrypted")
	requirePruneRefusal(plain, Identities{}, recipients, "is not encrypted")
	requireReadRefusal(t, plain, identities, "is not encrypted")
	require.Equal(t, plainObjects, plain.objects)
	require.Equal(t, encryptedObjects, encrypted.objects)
}

func TestDamagedEncryptedFileIsNamed(t *testing.T) {
	pair := generateX25519Pair(t)
	recipients, identities := parseRecipients(t, pair.publicKey), parseIdentities(t, pair.privateKey)
	source, store := newModelCluster(1), newMemoryStore()
	for index := range 2 {
		source.setValues("a", fmt.Sprint(index))
		require.NoError(t, source.runEncryptedBackup(t, store, recipients))
	}
	m, err := loadManifest(t.Context(), store)
	require.NoError(t, err)
	file := m.Segments[0].Files[0]
	original := store.objects[file.Name]
	truncated, flipped := original[:len(original)-1], slices.Clone(original)
	flipped[len(flipped)-1] ^= 1
	for _, damaged := range [][]byte{truncated, flipped, store.objects[m.Segments[1].Files[0].Name]} {
		store.objects[file.Name] = damaged
		requireReadRefusal(t, store, identities, "damaged: "+file.Name+" has")
	}

	// With a matching checksum in the manifest, age must detect the damage, and a plaintext file too.
	plaintext, err := identities.appendPlaintext(nil, original)
	require.NoError(t, err)
	for _, damaged := range [][]byte{truncated, flipped, plaintext} {
		store.objects[file.Name], file.Size, file.Checksum = damaged, int64(len(damaged)), computeChecksum(damaged)
		store.objects[manifestName], err = m.encodeContent()
		require.NoError(t, err)
		requireReadRefusal(t, store, identities, file.Name+" cannot be decrypted")
	}
}

func TestInvalidKeyFilesAreRefusedWithoutShowingAPrivateKey(t *testing.T) {
	pair := generateX25519Pair(t)
	for _, path := range []string{"", writeKeyFile(t), writeKeyFile(t, pair.privateKey), writeKeyFile(t, pair.publicKey, generateHybridPair(t).publicKey)} {
		_, err := LoadRecipients(path)
		require.ErrorContains(t, err, "--recipients-file")
		require.NotContains(t, err.Error(), pair.privateKey[20:40])
	}
	for _, path := range []string{"", writeKeyFile(t), writeKeyFile(t, pair.publicKey), writeKeyFile(t, pair.privateKey[:len(pair.privateKey)-1])} {
		_, err := LoadIdentities(path)
		require.ErrorContains(t, err, "--identity-file")
		require.NotContains(t, err.Error(), pair.privateKey[20:40])
	}
}
