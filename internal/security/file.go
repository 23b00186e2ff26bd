package security

import (
	"bytes"
	"crypto/tls"
	"os"

	"leasekv/internal/storage/disk"
)

// fileSystem receives every change of a credentials directory. A test replaces it.
var fileSystem disk.FileSystem = disk.OS{}

// readTextFile omits the byte order mark that some editors add, which would hide the first PEM block or
// become a part of a password.
func readTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return bytes.TrimPrefix(content, []byte("\uFEFF")), err
}

// readKeyPair reads a file that has both a certificate chain and its key.
func readKeyPair(path string) (tls.Certificate, error) {
	content, err := readTextFile(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(content, content)
}
