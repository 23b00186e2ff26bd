//go:build long

package e2e

import (
	"syscall"
	"testing"
	"time"
)

// While another voter is down, one of wire version 9 serves only if over half of the non-voter sites confirm its lease replies.
func TestUpgradedSitesConfirmAReleasedVoter(t *testing.T) {
	const siteLeaseDuration = 4 * time.Second // Two default lease periods.
	d := newSecureDeploymentOf(t, buildRelease(t, previousRelease), statedClockFlags+" --voters london,sydney,tokyo",
		"paris europe 127.0.0.1", "rome europe 127.0.0.1", "osaka asia 127.0.0.1", "perth oceania 127.0.0.1").startCluster(t)
	for _, name := range []string{"paris-0", "rome-0", "osaka-0", "perth-0", "london-0"} {
		d.upgradeNode(t, name)
	}
	d.signalNodes(t, syscall.SIGKILL, "tokyo-0")
	time.Sleep(2 * siteLeaseDuration)
	setValue(t, d.connectApplication(t, "paris-0"), "card", "frozen")
	requireValue(t, d.connectApplication(t, "sydney-0"), "card", "frozen")
}
