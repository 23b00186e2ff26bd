package e2e

import (
	"os/exec"
	"testing"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

func TestPurchaseExample(t *testing.T) {
	cluster := startCluster(t, devcluster.Options{Topology: "../../../test/clients/testdata/one-site.json", NodesPerSite: 2, RangeCount: 16})
	output, err := exec.CommandContext(t.Context(), "go", "run", "github.com/leasekv/leasekv/examples/purchase",
		"-shop", cluster.Nodes[0].ClientAddress, "-issuer", cluster.Nodes[1].ClientAddress).CombinedOutput()
	const expected = `purchase of 70 approved: 70 of 100 is spent
its repeat at another site approved: 70 of 100 is spent
purchase of 50 declined: 70 of 100 is spent
purchase of 10 declined: the card is frozen
purchase of 70 approved: 70 of 100 is spent
`
	if err != nil || string(output) != expected {
		t.Fatalf("the example printed %q with error %v, expected %q", output, err, expected)
	}
}
