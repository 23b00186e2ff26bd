package security

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCertificateOfExternalAuthorityIsKept(t *testing.T) {
	directory, external, node := createTestDirectory(t), createTestDirectory(t), testNodes[0]
	expected := readTestFile(t, GetNodeCertificatePath(external, node.Name))
	require.NoError(t, os.WriteFile(GetBundlePath(directory), readTestFile(t, GetBundlePath(external)), 0o600))
	require.ErrorContains(t, IssueNodeCertificate(directory, node), "with your own CA")

	require.NoError(t, os.WriteFile(GetNodeCertificatePath(directory, node.Name), expected, 0o600))
	require.NoError(t, IssueNodeCertificate(directory, node))
	require.NoError(t, os.Remove(NodeCertificate.getAuthorityPath(directory)))
	require.NoError(t, IssueNodeCertificate(directory, node))
	require.Equal(t, expected, readTestFile(t, GetNodeCertificatePath(directory, node.Name)))

	node.ClientAddress = "moved.example.com:2"
	require.ErrorContains(t, IssueNodeCertificate(directory, node), "moved.example.com")
}
