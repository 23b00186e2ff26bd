//go:build long

package packaging

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// testHostClock mocks modprobe, udevadm and the device, because a container can load no module. The device is a regular
// file, so a node that may open it fails only to read its time.
func (e environment) testHostClock(t *testing.T) {
	d := e.createDeployment(t, e.releaseDirectory, 50, "london", "london-0")
	london := d.hosts["london-0"]
	d.requirePlaybookSuccess(t, "install.yml")
	require.Regexp(t, `(?m)^london-0 .* none *$`, runScript(t, d.directory, "release/leasekv status --nodes"), "a host without the devices")

	london.runScript(t, `
		mkdir /etc/systemd/system/modprobe@.service.d
		printf '[Unit]\nConditionCapability=\n[Service]\nExecStart=\nExecStart=/usr/bin/install -m 600 /dev/null /dev/loaded-%%i\n' \
			>/etc/systemd/system/modprobe@.service.d/mock.conf
		rm -f /bin/udevadm
		printf '#!/bin/sh\ntest "$1" = settle && test -e /dev/loaded-ptp_kvm && ln -s loaded-ptp_kvm /dev/ptp_kvm\n' >/bin/udevadm
		chmod +x /bin/udevadm
		systemctl daemon-reload
		systemctl restart leasekv`)
	require.Equal(t, "644", london.runScript(t, "stat --dereference --format %a /dev/ptp_kvm"))
	require.Contains(t, london.runScript(t, "systemctl show --property DeviceAllow leasekv"), "char-ptp r")
	waitUntil(t, func() error {
		if log := london.runScript(t, "journalctl --unit leasekv --output cat"); !strings.Contains(log, "read the time of /dev/ptp_kvm") {
			return fmt.Errorf("the node has not opened /dev/ptp_kvm:\n%s", log)
		}
		return nil
	})
}
