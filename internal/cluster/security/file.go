package security

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/base/revocation"
	"github.com/leasekv/leasekv/internal/base/textfile"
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

func parseKeyPair(path string, content []byte) (pair tls.Certificate, chain []*x509.Certificate, err error) {
	if pair, err = tls.X509KeyPair(content, content); err == nil {
		chain, err = x509.ParseCertificates(slices.Concat(pair.Certificate...))
	}
	if err != nil {
		return pair, nil, fmt.Errorf("%s: %w", path, err)
	}
	return pair, chain, nil
}

func readCertificates(path string) ([]*x509.Certificate, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return revocation.ParsePEM(path, content, x509.ParseCertificate)
}

func writeCertificates(path string, certificates []*x509.Certificate, mode os.FileMode) error {
	var content []byte
	for _, certificate := range certificates {
		content = append(content, encodeCertificate(certificate.Raw)...)
	}
	return disk.ReplaceFile(fileSystem, path, content, mode)
}

func encodeCertificate(certificateBytes []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateBytes})
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// lockDirectory excludes the other commands that edit directory, until the result is closed.
func lockDirectory(directory string) (*os.File, error) {
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory, err), lock.Close())
	}
	return lock, nil
}
