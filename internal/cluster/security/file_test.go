package security

import (
	"io/fs"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
)

// syncRecorder records the names in each directory at its last sync, until a rename changes the directory.
type syncRecorder struct {
	disk.OS
	mutex       sync.Mutex
	syncedNames map[string][]string
}

func (r *syncRecorder) Rename(oldPath, newPath string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.syncedNames, filepath.Dir(newPath))
	return r.OS.Rename(oldPath, newPath)
}

func (r *syncRecorder) SyncDirectory(path string) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.syncedNames[path], err = r.ListDirectory(path)
	return err
}

func TestEveryChangeSyncsItsDirectory(t *testing.T) {
	root, recorder := t.TempDir(), &syncRecorder{syncedNames: map[string][]string{}}
	fileSystem = recorder
	t.Cleanup(func() { fileSystem = disk.OS{} })
	requireSynced := func(changeErr error) {
		t.Helper()
		require.NoError(t, changeErr)
		require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() {
				return err
			}
			names, err := recorder.ListDirectory(path)
			require.Equal(t, names, recorder.syncedNames[path], "the durable entries of %s", path)
			return err
		}))
	}
	directory := filepath.Join(root, "parent", "credentials")
	requireSynced(CreateDirectory(directory, testNodes))
	requireSynced(NodeCertificate.RotateAuthority(directory))
	requireSynced(IssueNodeCertificates(directory, testNodes, CertificateOptions{}))
	requireSynced(NodeCertificate.RetireAuthorities(directory, testNodes))
	requireSynced(EditUsers(directory, newEdit(RotatePassword, ApplicationUserName, "")))
	requireSynced(EditUsers(directory, newEdit(RemoveUser, ApplicationUserName, "")))
}
