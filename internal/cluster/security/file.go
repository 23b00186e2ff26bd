package security

import (
	"crypto/tls"

	"github.com/leasekv/leasekv/internal/base/textfile"
	"github.com/leasekv/leasekv/internal/storage/disk"
)

// fileSystem receives every change of a credentials directory. A test replaces it.
var fileSystem disk.FileSystem = disk.OS{}

// readKeyPair reads a file that has both a certificate chain and its key.
func readKeyPair(path string) (tls.Certificate, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(content, content)
}
