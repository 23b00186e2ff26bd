package security

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// The host of node b is spelled like the name of node a.
var testNodes = []topology.Node{
	{Name: "a", PeerAddress: "10.0.0.1:1", ClientAddress: "a.example.com:2", AdminAddress: "[::1]:3"},
	{Name: "b", PeerAddress: "a:1", ClientAddress: "a:2", AdminAddress: "a:3"},
}

func createTestDirectory(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, CreateDirectory(directory, testNodes))
	return directory
}

func loadTestCredentials(t *testing.T, directory, nodeName string) *Credentials {
	t.Helper()
	credentials, err := LoadCredentials(directory, nodeName)
	require.NoError(t, err)
	return credentials
}

func reloadCredentials(t *testing.T, credentials *Credentials) {
	t.Helper()
	_, err := credentials.Reload()
	require.NoError(t, err)
}

func readTestFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// runHandshake returns the name that each side sees of the other, and the errors of both.
func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (serverName, clientName string, err error) {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	client, server, serverErr := tls.Client(socket, clientConfig), accepted.(*tls.Conn), make(chan error)
	go func() { serverErr <- server.Handshake() }()
	err = client.Handshake()
	err = errors.Join(err, <-serverErr)
	return GetPeerName(client.ConnectionState()), GetPeerName(server.ConnectionState()), err
}

func TestCreateDirectoryProtectsSecretsAndOverwritesNothing(t *testing.T) {
	directory := createTestDirectory(t)
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		info, err := entry.Info()
		if err == nil && path != directory && path != GetBundlePath(directory) && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
	password := bytes.TrimSpace(readTestFile(t, GetPasswordPath(directory, ApplicationUserName)))
	if len(password) < 26 || bytes.Contains(readTestFile(t, GetUsersPath(directory)), password) {
		t.Errorf("the password has %d characters, or is in the users file", len(password))
	}
	require.ErrorContains(t, CreateDirectory(directory, testNodes), "already exists")

	directory = t.TempDir()
	require.ErrorContains(t, CreateDirectory(directory, []topology.Node{{Name: "../a"}}), "not a valid file name")
	require.NoError(t, CreateDirectory(directory, testNodes))
}

func TestPeersAreBoundToTheirNameAndCA(t *testing.T) {
	directory := createTestDirectory(t)
	a, b := loadTestCredentials(t, directory, "a"), loadTestCredentials(t, directory, "b")
	if serverName, clientName, err := runHandshake(t, a.GetPeerClientConfig("b"), b.GetPeerServerConfig()); err != nil || serverName != "b" || clientName != "a" {
		t.Fatalf("the server is %q, the client %q and the error %v", serverName, clientName, err)
	}
	_, _, err := runHandshake(t, a.GetPeerClientConfig("a"), b.GetPeerServerConfig())
	require.ErrorContains(t, err, `that of node "b", expected "a"`)

	foreign := loadTestCredentials(t, createTestDirectory(t), "b")
	_, _, err = runHandshake(t, a.GetPeerClientConfig("b"), foreign.GetPeerServerConfig())
	require.ErrorContains(t, err, "unknown authority")
	foreignClient := foreign.GetPeerClientConfig("a")
	foreignClient.VerifyConnection = nil
	for _, serverConfig := range []*tls.Config{a.GetPeerServerConfig(), a.GetAdminListenerConfig()} {
		_, _, err = runHandshake(t, foreignClient, serverConfig)
		require.ErrorContains(t, err, "unknown authority")
	}
	foreignClient.GetClientCertificate = nil
	_, _, err = runHandshake(t, foreignClient, a.GetPeerServerConfig())
	require.ErrorContains(t, err, "didn't provide a certificate")
}

func TestCertificateOfTheSameCAWithoutTheNodeUnitIsNotANode(t *testing.T) {
	directory := createTestDirectory(t)
	authority, err := NodeCertificate.loadAuthority(directory)
	require.NoError(t, err)
	template, err := buildNodeTemplate(testNodes[0], CertificateOptions{})
	require.NoError(t, err)
	template.Subject.OrganizationalUnit = nil
	writeKeyPair(t, GetNodeCertificatePath(directory, "a"), template, authority)
	_, err = LoadCredentials(directory, "a")
	require.ErrorContains(t, err, "as OU")
}

func TestClientsVerifyEveryHostOfANode(t *testing.T) {
	directory := createTestDirectory(t)
	require.NoError(t, IssueNodeCertificates(directory, testNodes[:1], CertificateOptions{ExtraHosts: []string{"kv.example.com"}}))
	access, err := LoadClientAccess(directory, ReaderUserName)
	require.NoError(t, err)
	serverConfig := loadTestCredentials(t, directory, "a").GetClientListenerConfig()
	for host, isValid := range map[string]bool{
		"a": true, "10.0.0.1": true, "a.example.com": true, "::1": true, "localhost": true, "kv.example.com": true, "b": false,
	} {
		access.TLSConfig.ServerName = host
		if _, _, err := runHandshake(t, access.TLSConfig, serverConfig); (err == nil) != isValid {
			t.Errorf("host %s gave error %v", host, err)
		}
	}
}

func TestInvalidFilesKeepThePreviousCredentials(t *testing.T) {
	directory := createTestDirectory(t)
	a, b := loadTestCredentials(t, directory, "a"), loadTestCredentials(t, directory, "b")
	access, err := LoadClientAccess(directory, ApplicationUserName)
	require.NoError(t, err)
	bundlePath, keyPath, usersPath := GetBundlePath(directory), GetNodeCertificatePath(directory, "a"), GetUsersPath(directory)
	bundle, key := readTestFile(t, bundlePath), readTestFile(t, keyPath)
	require.NoError(t, IssueNodeCertificates(directory, testNodes[:1], CertificateOptions{Validity: -time.Hour}))
	for _, test := range []struct{ path, content, expected string }{
		{keyPath, string(readTestFile(t, keyPath)), "is valid only from"},
		{keyPath, string(key[:len(key)-60]), "private key"},
		{keyPath, string(readTestFile(t, GetNodeCertificatePath(directory, "b"))), `expected "a"`},
		{bundlePath, "", "0 complete PEM blocks"},
		{bundlePath, string(bundle) + string(bundle[:100]), "expected 2"},
		{bundlePath, string(readTestFile(t, GetBundlePath(createTestDirectory(t)))), "unknown authority"},
		{usersPath, "format_version = 1", "no users"},
	} {
		require.NoError(t, errors.Join(os.WriteFile(bundlePath, bundle, 0o600), os.WriteFile(keyPath, key, 0o600)))
		require.NoError(t, os.WriteFile(test.path, []byte(test.content), 0o600))
		isChanged, err := a.Reload()
		require.ErrorContains(t, err, test.expected)
		require.ErrorContains(t, err, test.path)
		_, _, err = runHandshake(t, b.GetPeerClientConfig("a"), a.GetPeerServerConfig())
		if err != nil || isChanged || a.GetUsers().Authenticate(access.UserName, access.Password) == nil {
			t.Fatalf("the reload that failed with %q changed the credentials: %v", test.expected, err)
		}
	}
}

func TestCARotationNeverBreaksAHandshake(t *testing.T) {
	directory := createTestDirectory(t)
	a, b, stale := loadTestCredentials(t, directory, "a"), loadTestCredentials(t, directory, "b"), loadTestCredentials(t, directory, "a")
	clientConfig, serverConfig := a.GetPeerClientConfig("b"), b.GetPeerServerConfig()
	for _, step := range []func() error{
		func() error { return NodeCertificate.RotateAuthority(directory) },
		func() error {
			require.ErrorContains(t, NodeCertificate.RetireAuthorities(directory, testNodes), "renew it first")
			return IssueNodeCertificates(directory, testNodes, CertificateOptions{})
		},
		func() error { return NodeCertificate.RetireAuthorities(directory, testNodes) },
	} {
		require.NoError(t, step())
		for _, credentials := range []*Credentials{a, b} {
			reloadCredentials(t, credentials)
			_, _, err := runHandshake(t, clientConfig, serverConfig)
			require.NoError(t, err)
		}
	}
	_, _, err := runHandshake(t, clientConfig, stale.GetPeerServerConfig())
	require.ErrorContains(t, err, "unknown authority")
}

func TestFilesMayHaveByteOrderMarkAndCRLF(t *testing.T) {
	directory := createTestDirectory(t)
	expected, err := LoadClientAccess(directory, AdminUserName)
	require.NoError(t, err)
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.WriteFile(path, append([]byte("\uFEFF"), bytes.ReplaceAll(readTestFile(t, path), []byte("\n"), []byte("\r\n"))...), 0o600)
	}))
	require.NoError(t, IssueNodeCertificate(directory, testNodes[1]))
	loadTestCredentials(t, directory, "a")
	actual, err := LoadClientAccess(directory, AdminUserName)
	require.NoError(t, err)
	require.Equal(t, expected.Password, actual.Password)
}
