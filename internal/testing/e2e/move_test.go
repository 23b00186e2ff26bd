package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
)

// moveNodes restarts the nodes with their disks on new ports.
func (d *deployment) moveNodes(names ...string) {
	var replacements []string
	for _, name := range names {
		if d.processes[name] != nil {
			d.stopNode(name, syscall.SIGKILL)
		}
		node, ports := d.loadConfig().Cluster.FindNode(name), config.NewPorts(d.nextClientPort)
		d.nextClientPort++
		for address, port := range map[string]int{node.ClientAddress: ports.Client, node.AdminAddress: ports.Admin, node.PeerAddress: ports.Peer} {
			replacements = append(replacements, address, fmt.Sprint("127.0.0.1:", port))
		}
	}
	d.swapConfigFile([]byte(strings.NewReplacer(replacements...).Replace(string(d.swapConfigFile(nil)))))
	for _, name := range names {
		d.startNode(name)
	}
	d.waitUntilReady()
	d.runTool("node", "resume")
	d.waitForFileConfiguration()
}

func TestNodesKeepTheirDataAtNewAddresses(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c"})
	keys := d.writeKeys("a-0", 20)
	d.moveNodes("a-0", "b-0", "c-0")
	d.requireKeys("b-0", keys)
	d.moveNodes("c-0") // The file now has a membership table, and the other nodes keep running.
	d.requireKeys("c-0", keys)
}

func TestNodeMovesAfterMissingAMembershipVersion(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c", "d", "e"})
	d.stopNode("e-0", syscall.SIGKILL)
	d.moveNodes("d-0")
	d.moveNodes("e-0")
}

func TestRenewalKeepsExtraHostsUntilTheyAreDropped(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	d.runTool("init", "--site=a:a:a.test", "--site=b:b:b.test", "--site=c:c:c.test")
	d.runTool("cert", "issue", "a-0", "--extra-host=kv.test", "--extra-host=192.0.2.1")
	listHosts := func(name string) string {
		certificate, err := security.NodeCertificate.ReadCertificate(d.loadConfig().CredentialsDirectory, name)
		require.NoError(t, err)
		return fmt.Sprint(certificate.DNSNames, certificate.IPAddresses)
	}
	d.runTool("cert", "issue", "--all")
	require.Equal(t, "[a-0 a.test kv.test] [192.0.2.1]", listHosts("a-0"))
	require.Equal(t, "[b-0 b.test] []", listHosts("b-0"))
	d.runTool("cert", "issue", "--all", "--drop-old-hosts")
	require.Equal(t, "[a-0 a.test] []", listHosts("a-0"))
}
