// Package security creates, loads and reloads the certificates and users of a cluster.
//
// They are files in a credentials directory:
//
//	ca.crt                       the trusted CA certificates; for every node and client
//	ca.crl                       the revoked certificates, if any; beside every ca.crt
//	users.toml                   the users, with password hashes; for every node
//	nodes/NAME.pem               the certificate and key of a node; for that node only
//	client-port/NAME.pem         the same for its client ports; optional
//	client-port-ca.crt           the CAs of those alone; for clients that ignore ca.crl
//	private/ca.pem               the certificate and key of the issuing CA; for the operator only
//	private/client-port-ca.pem   the same for the client ports
//	private/issued/NAME.crt      the unexpired certificates of a node, which a revocation needs
//	private/issued/ID.successor  the name of a node whose predecessors' certificates are revoked
//	private/USER.password        a plaintext password; for the operator and that user only
package security

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// The users that CreateDirectory adds.
const (
	AdminUserName       = "admin"
	MonitorUserName     = "monitor"
	ApplicationUserName = "app"
	LoaderUserName      = "loader"
	ReaderUserName      = "edge-reader"
)

const (
	publicFileMode          = 0o644
	privateFileMode         = 0o600
	privateDirectoryMode    = 0o700
	privateDirectoryName    = "private"
	nodesDirectoryName      = "nodes"
	clientPortDirectoryName = "client-port"
	issuedDirectoryName     = "issued"
)

// GetBundlePath returns the path of the trusted CA certificates.
func GetBundlePath(directory string) string { return filepath.Join(directory, "ca.crt") }

// GetClientPortBundlePath returns the path of the bundle that has only the CAs of client-port certificates.
func GetClientPortBundlePath(directory string) string {
	return filepath.Join(directory, "client-port-ca.crt")
}

// GetUsersPath returns the path of the users file.
func GetUsersPath(directory string) string { return filepath.Join(directory, "users.toml") }

// GetNodeCertificatePath returns the path of a node's certificate and key.
func GetNodeCertificatePath(directory, nodeName string) string {
	return filepath.Join(directory, nodesDirectoryName, nodeName+".pem")
}

// GetPasswordPath returns the path of a user's newest plaintext password.
func GetPasswordPath(directory, userName string) string {
	return filepath.Join(directory, privateDirectoryName, userName+".password")
}

// CreateDirectory creates a CA, a certificate for each of nodes, and the standard users. It overwrites nothing,
// and removes what it has created if it fails.
func CreateDirectory(directory string, nodes []topology.Node) error {
	paths := []string{
		GetBundlePath(directory), GetUsersPath(directory),
		filepath.Join(directory, nodesDirectoryName), filepath.Join(directory, privateDirectoryName),
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists", path)
		}
	}
	err := populateDirectory(directory, nodes)
	if err != nil {
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

func populateDirectory(directory string, nodes []topology.Node) error {
	if err := disk.CreateDirectory(fileSystem, directory, 0o755); err != nil {
		return err
	}
	if err := NodeCertificate.createAuthority(directory, nil); err != nil {
		return err
	}
	if err := IssueNodeCertificates(directory, nodes, CertificateOptions{}); err != nil {
		return err
	}
	file := &UsersFile{directory: directory}
	for _, entry := range []UserEntry{
		{Name: AdminUserName, Role: RoleAdmin},
		{Name: MonitorUserName, Role: RoleMonitor},
		{Name: ApplicationUserName, Role: RoleReadWrite},
		{Name: LoaderUserName, Role: RoleReadWrite, Attributes: []Attribute{AttributeBulk}},
		{Name: ReaderUserName, Role: RoleReadOnly},
	} {
		if err := file.ApplyChange(UserChange{Action: AddUser, UserEntry: entry}, file.ApplyLocally); err != nil {
			return err
		}
	}
	return nil
}
