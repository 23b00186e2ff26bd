package security

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/revocation"
)

// connectAsClient runs a handshake with the client port of node a.
func connectAsClient(t *testing.T, directory string, server *Credentials) error {
	t.Helper()
	configuration, err := LoadClientTLSConfig(directory)
	require.NoError(t, err)
	configuration.ServerName = "a.example.com"
	_, _, err = runHandshake(t, configuration, server.GetClientListenerConfig())
	return err
}

func writeKeyPair(t *testing.T, path string, template *x509.Certificate, issuer *tls.Certificate) *x509.Certificate {
	t.Helper()
	certificate, content, err := generateKeyPair(template, issuer)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, privateFileMode))
	return certificate
}

func TestRevocationCoversRenewedCertificatesAtEveryPort(t *testing.T) {
	directory := createTestDirectory(t)
	require.NoError(t, os.Remove(getIssuedPath(directory, "a"))) // An earlier release kept no record.
	require.ErrorIs(t, RevokeCertificates(directory, "a", true), ErrCannotRevoke, "another machine has issued the successor's certificate")
	var generations []*Credentials
	for range 2 {
		generations = append(generations, loadTestCredentials(t, directory, "a"))
		require.NoError(t, IssueNodeCertificate(directory, testNodes[0]))
	}
	previousDigest := generations[0].GetAuthorityDigest()
	require.NoError(t, RevokeCertificates(directory, "a", true))
	b := loadTestCredentials(t, directory, "b")
	require.NotEqual(t, previousDigest, b.GetAuthorityDigest())
	for a, expected := range map[*Credentials]error{
		generations[0]: revocation.ErrRevoked, generations[1]: revocation.ErrRevoked, loadTestCredentials(t, directory, "a"): nil,
	} {
		require.ErrorIs(t, connectAsClient(t, directory, a), expected)
		for _, sides := range [][2]*tls.Config{
			{a.GetPeerClientConfig("b"), b.GetPeerServerConfig()}, {a.GetPeerClientConfig("b"), b.GetAdminListenerConfig()},
			{b.GetPeerClientConfig("a"), a.GetPeerServerConfig()},
		} {
			_, _, err := runHandshake(t, sides[0], sides[1])
			require.ErrorIs(t, err, expected)
		}
	}

	require.NoError(t, RevokeCertificates(directory, "a", false))
	_, err := LoadCredentials(directory, "a")
	require.ErrorIs(t, err, revocation.ErrRevoked)
	require.ErrorIs(t, RevokeCertificates(directory, "absent", false), ErrCannotRevoke)
	require.ErrorContains(t, RevokeCertificates(directory, "../nodes/b", false), "not a valid file name")
}

func TestRevocationByEarlierCAOutlastsItsRetirement(t *testing.T) {
	directory := createTestDirectory(t)
	earlier := writeKeyPair(t, NodeCertificate.getAuthorityPath(directory),
		&x509.Certificate{NotAfter: time.Now().Add(authorityValidity), KeyUsage: x509.KeyUsageCertSign, IsCA: true}, nil)
	require.NoError(t, NodeCertificate.writeBundles(directory, []*x509.Certificate{earlier}))
	require.NoError(t, IssueNodeCertificates(directory, testNodes, CertificateOptions{}))
	a := loadTestCredentials(t, directory, "a")
	require.NoError(t, RevokeCertificates(directory, "a", false))
	require.NoError(t, NodeCertificate.RotateAuthority(directory))
	require.ErrorIs(t, connectAsClient(t, directory, a), revocation.ErrRevoked)

	require.NoError(t, IssueNodeCertificates(directory, testNodes, CertificateOptions{}))
	require.NoError(t, NodeCertificate.RetireAuthorities(directory, testNodes))
	require.NoError(t, connectAsClient(t, directory, loadTestCredentials(t, directory, "a")))
	entries, err := getRevocationFiles(directory).ReadEntries()
	require.NoError(t, err)
	require.Len(t, entries, 2)
}

// The built-in CA signs the only list that a revocation leaves, whichever CA has issued a certificate.
func TestRevocationKeepsTheIssuerOfACountedSerialNumber(t *testing.T) {
	directory, externalPath := createTestDirectory(t), filepath.Join(t.TempDir(), "external.pem")
	expiry := time.Now().Add(time.Hour)
	email := pkix.AttributeTypeAndValue{Type: []int{1, 2, 840, 113549, 1, 9, 1}, Value: "ca@example.com"}
	subject := pkix.Name{CommonName: "external", Organization: []string{"Zoë", "Pay"}, ExtraNames: []pkix.AttributeTypeAndValue{email}}
	root := writeKeyPair(t, externalPath, &x509.Certificate{Subject: subject, NotAfter: expiry, KeyUsage: x509.KeyUsageCertSign, IsCA: true}, nil)
	external, err := readKeyPair(externalPath)
	require.NoError(t, err)
	bundle, err := readCertificates(GetBundlePath(directory))
	require.NoError(t, err)
	require.NoError(t, NodeCertificate.writeBundles(directory, append(bundle, root)))
	issueCertificate := func(serialNumber int64) *x509.Certificate {
		return writeKeyPair(t, GetNodeCertificatePath(directory, "a"), &x509.Certificate{SerialNumber: big.NewInt(serialNumber), NotAfter: root.NotAfter}, &external)
	}
	listed, valid, current := issueCertificate(1), issueCertificate(2), issueCertificate(3)
	require.NoError(t, writeRevocationList(directory, &external, revocation.AddCertificate(nil, listed)))
	for _, name := range []string{"a", "a", "b"} {
		require.NoError(t, RevokeCertificates(directory, name, false))
		list, err := revocation.Load(getRevocationFiles(directory))
		require.NoError(t, err)
		require.ErrorIs(t, list.CheckCertificates(listed), revocation.ErrRevoked)
		require.ErrorIs(t, list.CheckCertificates(current), revocation.ErrRevoked)
		require.NoError(t, list.CheckCertificates(valid, &x509.Certificate{Issuer: bundle[0].Subject, SerialNumber: listed.SerialNumber}))
	}
	entries, err := getRevocationFiles(directory).ReadEntries()
	require.NoError(t, err)
	require.Len(t, entries, 4) // Node a also has a certificate of the built-in CA.
}

func TestInvalidOrOlderListRestoresNoCertificate(t *testing.T) {
	t.Parallel()
	foreign := createTestDirectory(t)
	require.NoError(t, RevokeCertificates(foreign, "b", false))
	foreignList := readTestFile(t, GetRevocationListPath(foreign))
	for expected, content := range map[string][]byte{"no CA in": foreignList, "0 complete PEM blocks": foreignList[:100], "": nil} {
		synctest.Test(t, func(t *testing.T) {
			directory := createTestDirectory(t)
			revoked := loadTestCredentials(t, directory, "a").identity.Load().certificate.Leaf
			require.NoError(t, RevokeCertificates(directory, "b", false))
			if content == nil {
				content = readTestFile(t, GetRevocationListPath(directory))
			}
			require.NoError(t, RevokeCertificates(directory, "a", false))
			list, err := revocation.Load(getRevocationFiles(directory))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(GetRevocationListPath(directory), content, privateFileMode))
			time.Sleep(time.Minute)
			require.ErrorIs(t, list.CheckCertificates(revoked), revocation.ErrRevoked)
			if _, err = LoadClientTLSConfig(directory); expected != "" {
				require.ErrorContains(t, err, expected)
			}
		})
	}
}

func TestRevocationClosesOpenConnection(t *testing.T) {
	t.Parallel()
	directory := createTestDirectory(t)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", loadTestCredentials(t, directory, "a").GetClientListenerConfig())
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			defer accepted.Close()
			_, _ = accepted.Read(make([]byte, 1))
		}
	}()
	access, err := LoadClientAccess(directory, ReaderUserName)
	require.NoError(t, err)
	access.TLSConfig.ServerName = "a"
	connection, err := access.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, RevokeCertificates(directory, "a", false))
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
	runtime.GC()
	_, err = connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestClientPortCertificateIsIndependentOfNodeCertificate(t *testing.T) {
	directory := createTestDirectory(t)
	withoutFile, options := loadTestCredentials(t, directory, "a"), CertificateOptions{Kind: ClientPortCertificate}
	require.ErrorContains(t, IssueNodeCertificates(directory, testNodes, options), "rotate-ca --client-port")
	for range 2 {
		require.NoError(t, ClientPortCertificate.RotateAuthority(directory))
	}
	require.NoError(t, IssueNodeCertificates(directory, testNodes, options))
	require.NoError(t, ClientPortCertificate.RetireAuthorities(directory, testNodes))
	require.NoError(t, NodeCertificate.RetireAuthorities(directory, testNodes))
	bundle, err := readCertificates(GetClientPortBundlePath(directory))
	require.NoError(t, err)
	require.Len(t, bundle, 1)

	a, stockConfig := loadTestCredentials(t, directory, "a"), &tls.Config{RootCAs: newPool(bundle), ServerName: "a.example.com"}
	require.WithinDuration(t, time.Now().Add(72*time.Hour), time.Unix(a.GetClientPortExpirySeconds(), 0), time.Hour)
	require.NoError(t, connectAsClient(t, directory, a))
	_, _, err = runHandshake(t, stockConfig, a.GetClientListenerConfig())
	require.NoError(t, err)
	_, _, err = runHandshake(t, stockConfig, withoutFile.GetClientListenerConfig())
	require.ErrorContains(t, err, "unknown authority")

	// After the expiry the node starts, and serves the clients that trust ca.crt.
	options.Validity = -time.Hour
	require.NoError(t, IssueNodeCertificates(directory, testNodes, options))
	require.NoError(t, connectAsClient(t, directory, loadTestCredentials(t, directory, "a")))

	require.NoError(t, RevokeCertificates(directory, "a", false))
	require.ErrorIs(t, connectAsClient(t, directory, a), revocation.ErrRevoked)

	authority, err := ClientPortCertificate.loadAuthority(directory)
	require.NoError(t, err)
	template, err := buildNodeTemplate(testNodes[1], CertificateOptions{})
	require.NoError(t, err)
	writeKeyPair(t, GetNodeCertificatePath(directory, "b"), template, authority)
	_, err = LoadCredentials(directory, "b")
	require.ErrorContains(t, err, "unknown authority")
}

func FuzzRevocationList(f *testing.F) {
	directory := createTestDirectory(f)
	require.NoError(f, RevokeCertificates(directory, "a", false))
	f.Add(readTestFile(f, GetRevocationListPath(directory)))
	valid, err := NodeCertificate.ReadCertificate(directory, "b")
	require.NoError(f, err)
	bundle := readTestFile(f, GetBundlePath(directory))
	f.Fuzz(func(t *testing.T, content []byte) {
		list, _ := revocation.Load(revocation.Files{BundlePath: "ca.crt", ReadFile: func(path string) ([]byte, error) {
			return map[string][]byte{"ca.crt": bundle, "ca.crl": content}[path], nil
		}})
		require.NoError(t, list.CheckCertificates(valid))
	})
}
