//go:build long

package packaging

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// deployment is the operator's directory of a cluster, and the hosts of its nodes.
type deployment struct {
	environment
	directory string
	hosts     map[string]host
}

// createDeployment starts a host for each of nodeNames, and runs "init" with the leasekv in binaryDirectory.
func (e environment) createDeployment(t *testing.T, binaryDirectory string, firstHostNumber int, voters string, nodeNames ...string) deployment {
	d := deployment{environment: e, directory: e.createDirectory(t), hosts: map[string]host{}}
	var hostsFile strings.Builder
	for index, name := range nodeNames {
		d.hosts[name] = e.startHost(t, firstHostNumber+index)
		site, _, _ := strings.Cut(name, "-")
		fmt.Fprintln(&hostsFile, site, site, d.hosts[name].address)
	}
	runScript(t, d.directory, `ln -s $1 release; echo "$3" > hosts; $2/leasekv init --hosts hosts --voters $4 $5`,
		e.releaseDirectory, binaryDirectory, hostsFile.String(), voters, initFlags)
	return d
}

func (d deployment) runPlaybook(t *testing.T, name string, arguments ...string) (string, error) {
	command := exec.CommandContext(t.Context(), "ansible-playbook",
		append([]string{"--inventory", d.getPath("deploy/ansible/inventory.py"), "--user", "root", d.getPath("deploy/ansible/" + name)}, arguments...)...)
	command.Dir = d.directory
	command.Env = append(os.Environ(), "LC_ALL=C.UTF-8", "ANSIBLE_HOME="+filepath.Join(d.directory, ".ansible"), "HOST_DIRECTORY="+d.hostDirectory,
		"ANSIBLE_SSH_EXECUTABLE="+d.getPath("internal/testing/packaging/testdata/ssh"), "ANSIBLE_SSH_TRANSFER_METHOD=piped",
		fmt.Sprint("ANSIBLE_TIMEOUT=", waitTimeout.Seconds()))
	startTime := time.Now()
	output, err := command.CombinedOutput()
	t.Logf("%s %q took %.1f s", name, arguments, time.Since(startTime).Seconds())
	return string(output), err
}

func (d deployment) requirePlaybookSuccess(t *testing.T, name string, arguments ...string) (hasChanges bool) {
	t.Helper()
	output, err := d.runPlaybook(t, name, arguments...)
	require.NoError(t, err, output)
	require.NotContains(t, output, "WARNING")
	return strings.Contains(output, "\nchanged: ")
}

func (d deployment) requirePlaybookFailure(t *testing.T, expectedOutput, name string, arguments ...string) {
	t.Helper()
	output, err := d.runPlaybook(t, name, arguments...)
	require.Error(t, err, output)
	require.Contains(t, output, expectedOutput)
}

// requireFileAtHosts checks that every host has the operator's version of the file called name.
func (d deployment) requireFileAtHosts(t *testing.T, name string) {
	t.Helper()
	for _, host := range d.hosts {
		runScript(t, d.directory, "cmp $1 $2/changes/etc/leasekv/$1", name, host.directory)
	}
}

func (d deployment) getStartTimes(t *testing.T) map[string]int64 {
	startTimes := map[string]int64{}
	for name, host := range d.hosts {
		startTimes[name] = host.getStartTime(t)
	}
	return startTimes
}

func (e environment) testInventory(t *testing.T) {
	d := deployment{environment: e, directory: e.createDirectory(t)}
	script := e.getPath("deploy/ansible/inventory.py")
	runScript(t, d.directory, `$1/leasekv init --site a:a:127.0.1.1,127.0.1.2 --site b:b:127.0.2.1,127.0.2.2 --site c:c:127.0.3.1,::1 --voters a --base-port 7100
		$1/leasekv cert revoke a-0
		iconv -t UTF-16 cluster.toml > utf16.toml
		sed s/127.0.2.2:/127.0.2.1:/ cluster.toml > shared.toml`, e.releaseDirectory)
	var inventory struct {
		Leasekv struct{ Hosts []string }
		Meta    struct{ Hostvars map[string]map[string]any } `json:"_meta"`
	}
	require.NoError(t, json.Unmarshal([]byte(runScript(t, d.directory, "LEASEKV_CONFIG=utf16.toml $1 --list", script)), &inventory))
	require.Equal(t, []string{"b-0", "c-0", "b-1", "c-1", "a-0", "a-1"}, inventory.Leasekv.Hosts)
	require.Equal(t, "::1", inventory.Meta.Hostvars["c-1"]["ansible_host"])
	require.Regexp(t, `nodes/a-0\.pem.*ca\.crl.*ca\.crt`, fmt.Sprint(inventory.Meta.Hostvars["a-0"]["leasekv_files"]), "order of the copies")
	require.Contains(t, runScript(t, d.directory, "! LEASEKV_CONFIG=shared.toml $1 --list 2>&1", script), "b-0 and b-1 share the host 127.0.2.1")

	runScript(t, d.directory, "ln -s $1 release; sed -i '1i unknown_setting = 1' cluster.toml", e.releaseDirectory)
	d.requirePlaybookFailure(t, "unknown_setting", "install.yml")
	runScript(t, d.directory, "rm cluster.toml")
	d.requirePlaybookFailure(t, "The inventory has no group leasekv", "install.yml")
}

func (e environment) testInstall(t *testing.T) {
	d := e.createDeployment(t, e.releaseDirectory, 10, "london", "london-0", "paris-0")
	runScript(t, d.directory, "release/leasekv cert rotate-ca --client-port && release/leasekv cert issue --all --client-port")
	require.True(t, d.requirePlaybookSuccess(t, "install.yml"))
	for name, host := range d.hosts {
		require.Equal(t, []string{
			"ca.crt leasekv 644", "client-port/" + name + ".pem leasekv 600", "cluster.toml leasekv 644", "node.env root 644",
			"nodes/" + name + ".pem leasekv 600", "users.toml leasekv 600",
		}, strings.Split(host.runScript(t, `find /etc/leasekv -type f -printf '%P %u %m\n' | sort`), "\n"))
		require.Equal(t, "etc/leasekv/client-port/"+name+".pem\netc/leasekv/nodes/"+name+".pem",
			// The running node renames and deletes files, for which grep exits with status 2 after searching all others.
			runScript(t, filepath.Join(host.directory, "changes"), "{ grep -rlI -D skip 'PRIVATE KEY' * || test $? = 2; } | sort"), "files with a private key")
		require.Equal(t, "enabled\nleasekv", host.runScript(t, "systemctl is-enabled leasekv; stat -c %U /proc/$(systemctl show --value --property MainPID leasekv)"))
		require.Contains(t, host.runScript(t, "/lib/systemd/systemd-sysctl --cat-config"), "net.core.rmem_max = 16777216")
	}

	load, paris := startLoad(t, d.directory, "london", "paris"), d.hosts["paris-0"]
	paris.runScript(t, "systemctl stop leasekv")
	require.False(t, d.requirePlaybookSuccess(t, "install.yml"), "the second run changed something")
	paris.runScript(t, "if systemctl is-active leasekv; then exit 1; fi; systemctl start leasekv")
	runScript(t, d.directory, "release/leasekv wait")
	startTimes := d.getStartTimes(t)
	paris.runScript(t, "dpkg --install /var/cache/leasekv.deb")

	added := e.startHost(t, 12)
	runScript(t, d.directory, "cp release/leasekv.deb $1/root", added.directory)
	added.runScript(t, "dpkg --unpack /leasekv.deb") // The state after an interrupted installation.
	addition := exec.CommandContext(t.Context(), filepath.Join(e.releaseDirectory, "leasekv"), "site", "add", "tokyo", "--region", "asia", "--host", added.address)
	addition.Dir, addition.Stderr = d.directory, t.Output()
	require.NoError(t, addition.Start())
	waitUntil(t, func() error {
		return exec.Command("grep", "--quiet", "tokyo-0", filepath.Join(d.directory, "cluster.toml")).Run()
	})
	require.True(t, d.requirePlaybookSuccess(t, "install.yml", "--limit", "tokyo-0"))
	require.NoError(t, addition.Wait())
	require.Equal(t, startTimes, d.getStartTimes(t))
	load.stopAndCheck(t)

	added.runScript(t, "dpkg --purge leasekv")
	require.Equal(t, "inactive", added.runScript(t, "systemctl is-active leasekv || true; find /etc/systemd/system /usr/bin -name 'leasekv*'"))
	require.NotEmpty(t, added.runScript(t, "ls /var/lib/leasekv"))

	// A revocation reaches the other hosts while one is unreachable.
	runScript(t, d.directory, "rm $1/init.pid; release/leasekv cert revoke tokyo-0", added.directory)
	d.requirePlaybookFailure(t, "[tokyo-0]: UNREACHABLE", "install.yml")
	d.requireFileAtHosts(t, "ca.crl")
}

// installPreviousRelease follows the manual of previousRelease, which had no package.
func (d deployment) installPreviousRelease(t *testing.T) {
	for name, host := range d.hosts {
		runScript(t, d.directory, `
			install -D $1/leasekv $2/usr/local/bin/leasekv
			install -m 644 $1/deploy/leasekv.service $2/etc/systemd/system
			mkdir $2/etc/leasekv && cp --parents cluster.toml ca.crt users.toml nodes/$3.pem $2/etc/leasekv
			echo LEASEKV_NODE=$3 > $2/etc/leasekv/node.env`, d.previousDirectory, filepath.Join(host.directory, "root"), name)
		host.runScript(t, "useradd --system --no-create-home leasekv; chown -R leasekv:leasekv /etc/leasekv; systemctl enable --now leasekv")
	}
	runScript(t, d.directory, "$1/leasekv bootstrap && release/leasekv wait", d.previousDirectory)
}

func (e environment) testUpgrade(t *testing.T) {
	d := e.createDeployment(t, e.previousDirectory, 20, "london,sydney,tokyo", "london-0", "sydney-0", "tokyo-0", "paris-0", "paris-1")
	d.installPreviousRelease(t)
	expectedOrder := []string{"paris-0", "paris-1", "london-0", "sydney-0", "tokyo-0"}
	load := startLoad(t, d.directory, "paris", "london", "sydney", "tokyo")

	require.True(t, d.requirePlaybookSuccess(t, "upgrade.yml"))
	startTimes := d.getStartTimes(t)
	require.True(t, slices.IsSortedFunc(expectedOrder, func(left, right string) int { return int(startTimes[left] - startTimes[right]) }), startTimes)
	for name, host := range d.hosts {
		require.Equal(t, "/usr/bin/leasekv\n/usr/bin/leasekv\n/usr/lib/systemd/system/leasekv.service", host.runScript(t, `command -v leasekv
			realpath /proc/$(systemctl show --value --property MainPID leasekv)/exe /etc/systemd/system/multi-user.target.wants/leasekv.service`), name)
	}
	require.Equal(t, "8", runScript(t, d.directory, "release/leasekv config get cluster_version"))

	require.True(t, d.requirePlaybookSuccess(t, "upgrade.yml", "--limit", "paris-0", "--extra-vars", "leasekv_restart=true leasekv_finish=true"))
	require.Equal(t, "10", runScript(t, d.directory, "release/leasekv config get cluster_version"))
	restartTime := d.hosts["paris-0"].getStartTime(t)
	require.Greater(t, restartTime, startTimes["paris-0"])
	startTimes["paris-0"] = restartTime

	require.False(t, d.requirePlaybookSuccess(t, "upgrade.yml", "--extra-vars", "leasekv_finish=true"), "the repeated run changed something")
	require.Equal(t, startTimes, d.getStartTimes(t))
	load.stopAndCheck(t)
}

func (e environment) testFailedUpgrade(t *testing.T) {
	d := e.createDeployment(t, e.previousDirectory, 30, "london", "london-0", "paris-0", "paris-1")
	d.installPreviousRelease(t)
	first, initialStartTimes := d.hosts["paris-0"], d.getStartTimes(t)
	requireUnchanged := func(names ...string) {
		for _, name := range names {
			require.Equal(t, initialStartTimes[name], d.hosts[name].getStartTime(t), name)
			require.NoFileExists(t, filepath.Join(d.hosts[name].directory, "changes/usr/bin/leasekv"))
		}
	}

	other := deployment{environment: e, directory: e.createDirectory(t)}
	runScript(t, other.directory, "ln -s $1/release . && release/leasekv init --hosts $1/hosts --voters london", d.directory)
	d.hosts["paris-1"].runScript(t, `cd /etc/leasekv; sed 's/^/ /; s/$/\r/' cluster.toml | iconv -f UTF-8 -t UTF-16 > utf16.toml; mv utf16.toml cluster.toml`)
	other.requirePlaybookFailure(t, "To reuse the host", "install.yml")
	d.requireFileAtHosts(t, "ca.crt")

	first.runScript(t, "echo '# edited' >> /etc/systemd/system/leasekv.service")
	d.requirePlaybookFailure(t, "differs from every released unit", "upgrade.yml", "--limit", "paris-0")
	first.runScript(t, "sed -i '$d' /etc/systemd/system/leasekv.service")

	const dropInScript = `cd /etc/systemd/system; mkdir -p leasekv.service.d; printf '[Service]\n%s\n' > leasekv.service.d/fault.conf`
	first.runScript(t, fmt.Sprintf(dropInScript, "ExecStartPre=/usr/local/bin/leasekv --version"))
	d.requirePlaybookFailure(t, `"stderr": "A drop-in names /usr/local/bin/leasekv`, "upgrade.yml", "--limit", "paris-0")
	requireUnchanged("paris-0")

	// The first node fails to start, so no other node may be stopped: neither by that run, nor by one that omits the node.
	first.runScript(t, fmt.Sprintf(dropInScript, `ExecStartPre=/bin/false\nRestart=no`))
	d.requirePlaybookFailure(t, "Unable to restart service leasekv", "upgrade.yml", "--extra-vars", "leasekv_finish=true")
	d.requirePlaybookFailure(t, "--timeout of 1s exceeded", "upgrade.yml", "--limit", "paris-1", "--extra-vars", "leasekv_timeout_seconds=1")
	requireUnchanged("paris-1", "london-0")

	first.runScript(t, "rm -r /etc/systemd/system/leasekv.service.d")
	d.requirePlaybookFailure(t, "has no majority without london-0", "upgrade.yml", "--limit", "paris-0,london-0")
	requireUnchanged("paris-1", "london-0")
	runScript(t, d.directory, "release/leasekv wait --upgraded paris-0")

	// The downgrade of docs/upgrades.md.
	first.runScript(t, `dpkg --remove leasekv
		mv /usr/local/bin/leasekv.old /usr/local/bin/leasekv
		mv /etc/systemd/system/leasekv.service.old /etc/systemd/system/leasekv.service
		systemctl enable --now leasekv`)
	require.Contains(t, runScript(t, d.directory, "! release/leasekv wait --upgraded paris-0 2>&1"), "paris-0 runs version")
}
