package storagetest

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	_ "embed"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasekv/internal/storage/disk"
)

//go:embed testdata/format1.tar.gz
var format1Archive []byte

// ExtractFormat1 writes below directory those files of a cluster of disk format 1 whose path contains filter:
// cluster.toml, data/NODE and runtime/NODE.
//
// testdata/create-format1.sh made them with the binary of commit 35cd99b. The voters a-0, b-0 and c-0 and the
// non-voter d-0 have the IDs 1 to 4. Each key NAME:N has the value "value:N", except that large:N has 180+N with
// leading zeros to 64 KiB. The script:
//
//  1. set 200 keys key:N, 20 large:N and 50 expiring:N, which expire in the year 2100, and deleted 50 keys deleted:N;
//  2. stopped c-0 and d-0 with SIGTERM;
//  3. set 50 keys late:N, and 50 expired:N with a TTL of 5 s;
//  4. killed a-0 and b-0 with SIGKILL, before their stores had the last acknowledged writes.
func ExtractFormat1(t testing.TB, fileSystem disk.FileSystem, directory, filter string) {
	decompressed, err := gzip.NewReader(bytes.NewReader(format1Archive))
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
