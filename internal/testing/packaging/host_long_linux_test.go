//go:build long

package packaging

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/retry"
)

const waitTimeout = 3 * time.Minute

// runScript runs a shell script with arguments in directory, and returns its standard output.
func runScript(t *testing.T, directory, script string, arguments ...string) string {
	t.Helper()
	var errorOutput strings.Builder
	command := exec.Command("bash", append([]string{"-euo", "pipefail", "-c", script, "bash"}, arguments...)...)
	command.Dir, command.Stderr = directory, &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s %q:\n%s%s", script, arguments, output, &errorOutput)
	return strings.TrimSpace(string(output))
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, retry.WaitUntil(ctx, check))
}

// host is a container that boots systemd from a private overlay of this machine's root directory.
type host struct {
	address   string
	directory string // Its subdirectory "changes" has the files that the host has written, and "root" is the overlay.
	ssh       string
}

// startHost connects the host to the bridge that the test's network namespace has.
func (e environment) startHost(t *testing.T, number int) host {
	h := host{address: fmt.Sprint("192.0.2.", number), ssh: e.getPath("internal/testing/packaging/testdata/ssh")}
	h.directory = filepath.Join(e.hostDirectory, h.address)
	name := fmt.Sprint("host", number)
	runScript(t, e.hostDirectory, `
		mkdir -p $1/{changes,work,root}; cd $1
		mount -t overlay overlay -o lowerdir=/,upperdir=$PWD/changes,workdir=$PWD/work root
		rm -rf root/etc/systemd/system/* root/etc/machine-id root/usr/sbin/policy-rc.d
		rm -rf root/{etc,var/lib,usr/bin,usr/local/bin}/leasekv
		systemd-machine-id-setup --root root
		touch network; unshare --net=network ip link set lo up
		ip link add $2 type veth peer name eth0 netns $PWD/network
		ip link set $2 master bridge0 up
		nsenter --net=network sh -c "ip address add $1/24 dev eth0 && ip link set eth0 up"`, h.address, name)

	cgroupPath, err := os.MkdirTemp("/sys/fs/cgroup", "leasekv-test-")
	require.NoError(t, err)
	t.Cleanup(func() { removeCgroup(t, cgroupPath) })
	cgroup, err := os.Open(cgroupPath)
	require.NoError(t, err)
	defer cgroup.Close()
	console, err := os.Create(filepath.Join(h.directory, "console"))
	require.NoError(t, err)
	defer console.Close()
	container := exec.Command("systemd-nspawn", "--directory=root", "--machine="+name, "--network-namespace-path=network", "--register=no", "--keep-unit",
		"--link-journal=no", "--resolv-conf=off", "--timezone=off", "--console=read-only", "--boot", "systemd.unit=basic.target")
	container.Dir, container.Stdout, container.Stderr = h.directory, console, console
	container.SysProcAttr = &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(cgroup.Fd())}
	require.NoError(t, container.Start())
	t.Cleanup(func() {
		if t.Failed() {
			journal, _ := h.newCommand("journalctl --unit leasekv --lines 40").CombinedOutput() // The host may not have booted.
			t.Logf("%s:\n%s\n%s", name, runScript(t, h.directory, "tail console"), journal)
		}
		require.NoError(t, os.WriteFile(filepath.Join(cgroupPath, "cgroup.kill"), []byte("1"), 0))
		_ = container.Wait() // It reports the signal.
	})
	waitUntil(t, func() error {
		processIDs, err := os.ReadFile(filepath.Join(cgroupPath, "payload/init.scope/cgroup.procs"))
		if err != nil {
			return err
		}
		initProcessID, _, _ := strings.Cut(string(processIDs), "\n")
		require.NoError(t, os.WriteFile(filepath.Join(h.directory, "init.pid"), []byte(initProcessID), 0o600))
		return h.newCommand("systemctl is-active basic.target").Run()
	})
	return h
}

// removeCgroup waits for the killed processes, because a cgroup with a process cannot be removed.
func removeCgroup(t *testing.T, root string) {
	var paths []string
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	for _, path := range slices.Backward(paths) {
		require.NoError(t, retry.WaitUntil(ctx, func() error { return os.Remove(path) }))
	}
}

func (h host) newCommand(script string) *exec.Cmd {
	command := exec.Command(h.ssh, h.address, "set -e; "+script)
	command.Env = append(os.Environ(), "HOST_DIRECTORY="+filepath.Dir(h.directory))
	return command
}

func (h host) runScript(t *testing.T, script string) string {
	t.Helper()
	output, err := h.newCommand(script).CombinedOutput()
	require.NoError(t, err, "%s at %s:\n%s", script, h.address, output)
	return strings.TrimSpace(string(output))
}

// getStartTime returns the time, in microseconds of the monotonic clock, at which systemd last started the node.
func (h host) getStartTime(t *testing.T) (microseconds int64) {
	t.Helper()
	_, err := fmt.Sscan(h.runScript(t, "systemctl show --value --property ExecMainStartTimestampMonotonic leasekv"), &microseconds)
	require.NoError(t, err)
	return microseconds
}
