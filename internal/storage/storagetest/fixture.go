package storagetest

import (
	"archive/tar"
	"compress/gzip"
	"embed"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
)

//go:embed testdata/format*.tar.gz
var archives embed.FS

// ExtractCluster writes below directory those files of a cluster of that disk format whose path contains filter:
// cluster.toml, data/NODE and runtime/NODE.
//
// testdata/create-fixture.sh made them with the binary of commit 35cd99b for format 1, and of 5fa2a26 for format 2.
// The voters a-0, b-0 and c-0 and the
// non-voter d-0 have the IDs 1 to 4. Each key NAME:N has the value "value:N", except that large:N has 180+N with
// leading zeros to 64 KiB. The script:
//
//  1. set 200 keys key:N, 20 large:N and 50 expiring:N, which expire in the year 2100, and deleted 50 keys deleted:N;
//  2. stopped c-0 and d-0 with SIGTERM;
//  3. set 50 keys late:N, and 50 expired:N with a TTL of 5 s;
//  4. killed a-0 and b-0 with SIGKILL, before their stores had the last acknowledged writes.
func ExtractCluster(t testing.TB, formatVersion int, fileSystem disk.FileSystem, directory, filter string) {
	compressed, err := archives.Open(fmt.Sprintf("testdata/format%d.tar.gz", formatVersion))
	require.NoError(t, err)
	decompressed, err := gzip.NewReader(compressed)
	require.NoError(t, err)
	for archive := tar.NewReader(decompressed); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(t, err)
		if header.Typeflag == tar.TypeReg && strings.Contains(header.Name, filter) {
			content, path := make([]byte, header.Size), filepath.Join(directory, header.Name)
			_, err := io.ReadFull(archive, content)
			require.NoError(t, err)
			require.NoError(t, disk.CreateDirectory(fileSystem, filepath.Dir(path), disk.PrivateDirectoryMode))
			require.NoError(t, disk.ReplaceFile(fileSystem, path, content, disk.PrivateFileMode))
		}
	}
}
