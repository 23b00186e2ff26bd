//go:build long

package packaging

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The script has its own mounts, with regular files in place of the kernel's settings.
func TestInstallationAppliesItsSettingsUnlessTheHostOverridesThem(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "--net", "sh", "-ec", `
		cd ../../../deploy/debian
		for directory in /proc/sys /run /etc/sysctl.d /usr/lib/sysctl.d; do mount -t tmpfs tmpfs $directory; done
		mkdir -p /run/systemd/system /run/mocks /proc/sys/net/core /proc/sys/net/ipv4
		settings=$(sed -nE 's|^([a-z]+)\.([a-z0-9]+)\.(\w+) =.*|/proc/sys/\1/\2/\3|p' sysctl.conf)
		touch $settings
		ln -s /bin/true /run/mocks/systemctl
		ln -s /bin/true /run/mocks/systemd-sysusers
		cp sysctl.conf /usr/lib/sysctl.d/60-leasekv.conf
		echo 'net.core.rmem_max = 67108864' >/etc/sysctl.d/99-site.conf
		PATH=/run/mocks:$PATH sh postinst configure ''
		cat $settings`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "67108864\n16777216\n4096 131072 67108864\n4096 131072 67108864\n", string(output))
}
