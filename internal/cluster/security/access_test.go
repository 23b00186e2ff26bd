package security

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadedTLSConfigFollowsARotationOfTheCA(t *testing.T) {
	directory := createTestDirectory(t)
	loaded, err := LoadClientTLSConfig(directory)
	require.NoError(t, err)
	loaded = loaded.Clone() // As a program does that changes a field.
	loaded.ServerName = "a.example.com"
	connect := func(server *Credentials) error {
		_, _, err := runHandshake(t, RefreshTLSConfig(loaded), server.GetClientListenerConfig())
		return err
	}
	earlier := loadTestCredentials(t, directory, "a")
	require.NoError(t, NodeCertificate.RotateAuthority(directory))
	require.NoError(t, IssueNodeCertificates(directory, testNodes, CertificateOptions{}))
	later := loadTestCredentials(t, directory, "a")
	require.NoError(t, connect(earlier))
	require.NoError(t, connect(later))

	require.NoError(t, NodeCertificate.RetireAuthorities(directory, testNodes))
	require.ErrorContains(t, connect(earlier), "unknown authority")
	require.NoError(t, os.Remove(GetBundlePath(directory)))
	require.NoError(t, connect(later), "the last valid bundle stays in use")
	require.ErrorContains(t, connect(earlier), "unknown authority")
}

func TestRefreshKeepsTheCAsThatAProgramHasAdded(t *testing.T) {
	directory := createTestDirectory(t)
	loaded, err := LoadClientTLSConfig(directory)
	require.NoError(t, err)
	added := writeKeyPair(t, t.TempDir()+"/ca", &x509.Certificate{NotAfter: time.Now().Add(time.Hour), KeyUsage: x509.KeyUsageCertSign, IsCA: true}, nil)
	loaded.RootCAs.AddCert(added)
	_, err = added.Verify(x509.VerifyOptions{Roots: RefreshTLSConfig(loaded).RootCAs})
	require.NoError(t, err)
	other := &tls.Config{MinVersion: tls.VersionTLS13}
	require.Same(t, other, RefreshTLSConfig(other))
}

func TestAccessFollowsItsPasswordFile(t *testing.T) {
	directory := createTestDirectory(t)
	access, err := LoadClientAccess(directory, ApplicationUserName)
	require.NoError(t, err)
	path := GetPasswordPath(directory, ApplicationUserName)
	require.NoError(t, os.WriteFile(path, []byte("rotated\n"), privateFileMode))
	require.Equal(t, "rotated", access.RefreshPassword().Password)
	require.NoError(t, os.Remove(path))
	require.Equal(t, access.Password, access.RefreshPassword().Password)
}
