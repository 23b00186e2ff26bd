package security

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/base/revocation"
	"github.com/leasekv/leasekv/internal/base/textfile"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// ErrCannotRevoke marks the errors of a directory that lacks the CA key or the node's certificates.
var ErrCannotRevoke = errors.New("this machine cannot revoke the certificates")

// GetRevocationListPath returns the path of the signed list of revoked certificates.
func GetRevocationListPath(directory string) string {
	return getRevocationFiles(directory).GetListPath()
}

func getRevocationFiles(directory string) revocation.Files {
	return revocation.Files{BundlePath: GetBundlePath(directory), ReadFile: textfile.Read}
}

func getIssuedPath(directory, nodeName string) string {
	return filepath.Join(directory, privateDirectoryName, issuedDirectoryName, nodeName+".crt")
}

// listCurrentCertificates omits a file that is absent or damaged, so that a renewal can replace it.
func listCurrentCertificates(directory, nodeName string) (certificates []*x509.Certificate) {
	for _, kind := range []CertificateKind{NodeCertificate, ClientPortCertificate} {
		if certificate, err := kind.ReadCertificate(directory, nodeName); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// listIssuedCertificates returns the current certificates of a node, and the unexpired ones that they have replaced.
func listIssuedCertificates(directory, nodeName string) ([]*x509.Certificate, error) {
	if !filepath.IsLocal(nodeName) || filepath.Base(nodeName) != nodeName {
		return nil, fmt.Errorf("%q is not a valid file name", nodeName)
	}
	recorded, err := readCertificates(getIssuedPath(directory, nodeName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	current := listCurrentCertificates(directory, nodeName)
	return append(slices.DeleteFunc(recorded, func(certificate *x509.Certificate) bool {
		return time.Since(certificate.NotAfter) > backdating || slices.ContainsFunc(current, certificate.Equal)
	}), current...), nil
}

// RevokeCertificates adds the certificates of a node to the revocation list, also those that renewals have replaced.
// keepsCurrent omits the current node certificate.
func RevokeCertificates(directory, nodeName string, keepsCurrent bool) error {
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	authority, err := NodeCertificate.loadTrustedAuthority(directory)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCannotRevoke, err)
	}
	certificates, err := listIssuedCertificates(directory, nodeName)
	if err != nil {
		return err
	} else if len(certificates) == 0 {
		return fmt.Errorf("%w: %s is missing or invalid", ErrCannotRevoke, GetNodeCertificatePath(directory, nodeName))
	}
	entries, err := getRevocationFiles(directory).ReadEntries()
	if err != nil {
		return err
	}
	if current, err := NodeCertificate.ReadCertificate(directory, nodeName); keepsCurrent && err == nil {
		// If another machine has issued the successor's certificate, the current one here is the predecessor's.
		if certificates = slices.DeleteFunc(certificates, current.Equal); len(certificates) == 0 {
			return fmt.Errorf("%w: it has issued no certificate before %s", ErrCannotRevoke, GetNodeCertificatePath(directory, nodeName))
		}
	}
	for _, certificate := range certificates {
		entries = revocation.AddCertificate(entries, certificate)
	}
	return writeRevocationList(directory, authority, entries)
}

// RevokePredecessors revokes the certificates that earlier nodes of successor's name had. It does so once for each successor,
// because the later certificates are its own.
func RevokePredecessors(directory string, successor topology.Node) error {
	if name, err := os.ReadFile(getSuccessorPath(directory, successor)); err == nil && string(name) == successor.Name {
		return nil
	}
	if err := RevokeCertificates(directory, successor.Name, true); err != nil {
		return err
	}
	return RecordSuccessor(directory, successor)
}

// RecordSuccessor records that all certificates of earlier nodes with successor's name are revoked.
func RecordSuccessor(directory string, successor topology.Node) error {
	return disk.ReplaceFile(fileSystem, getSuccessorPath(directory, successor), []byte(successor.Name), privateFileMode)
}

// DeleteSuccessorRecord undoes RecordSuccessor for every node with successor's ID.
func DeleteSuccessorRecord(directory string, successor topology.Node) error {
	return os.RemoveAll(getSuccessorPath(directory, successor))
}

func getSuccessorPath(directory string, successor topology.Node) string {
	return filepath.Join(directory, privateDirectoryName, issuedDirectoryName, fmt.Sprintf("%d.successor", successor.ID))
}

func writeRevocationList(directory string, authority *tls.Certificate, entries []revocation.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	encodedEntries, err := revocation.EncodeEntries(entries)
	if err != nil {
		return err
	}
	issuer := *authority.Leaf
	issuer.KeyUsage |= x509.KeyUsageCRLSign // The CAs of earlier releases lack it.
	encoded, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		RevokedCertificateEntries: encodedEntries, Number: big.NewInt(int64(len(entries))),
		ThisUpdate: time.Now().Add(-backdating), NextUpdate: issuer.NotAfter,
	}, &issuer, authority.PrivateKey.(crypto.Signer))
	if err != nil {
		return fmt.Errorf("sign the revocation list: %w", err)
	}
	return disk.ReplaceFile(fileSystem, GetRevocationListPath(directory), pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: encoded}), publicFileMode)
}

// CheckRevocation returns an error if the other end of a connection has a revoked certificate.
func (c *Credentials) CheckRevocation(state tls.ConnectionState) error {
	return c.revocations.VerifyConnection(state)
}
