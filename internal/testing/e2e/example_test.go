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
	const expected = `coat for 70 on day 1 is approved: 70 spent that day, 70 that month
coat for 70 on day 1 is approved: 70 spent that day, 70 that month
lamp for 50 on day 1 is declined: above the daily limit
desk for 90 on day 2 is declined: above the monthly limit
book for 20 on day 2 is approved: 20 spent that day, 90 that month
hat for 10 on day 2 is declined: the card is frozen
coat for 70 on day 1 is approved: 70 spent that day, 70 that month
`
	if err != nil || string(output) != expected {
		t.Fatalf("the example printed %q with error %v, expected %q", output, err, expected)
	}
}
