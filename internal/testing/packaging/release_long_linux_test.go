//go:build long

package packaging

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
)

const (
	previousRelease        = "b1d367f"
	buildDirectoryVariable = "LEASEKV_TEST_BUILD_DIRECTORY"
	initFlags              = "--ranges 16 --clock stated --set clock.bound=1ms --set memory_limit=256MiB --set shard_count=1"
)

type environment struct {
	repositoryDirectory string
	releaseDirectory    string // The output of scripts/package.sh.
	previousDirectory   string // The source of previousRelease, and its binary.
	hostDirectory       string // A tmpfs, which the hosts' overlays do not include.
}

func (e environment) getPath(repositoryPath string) string {
	return filepath.Join(e.repositoryDirectory, repositoryPath)
}

// The builds need the network. The subtests then run in a child with its own namespaces, whose exit ends every process and mount.
func TestPackagedRelease(t *testing.T) {
	buildDirectory, isChild := os.LookupEnv(buildDirectoryVariable)
	if !isChild {
		require.Zero(t, os.Geteuid(), "this test needs root")
		buildDirectory = t.TempDir()
		runScript(t, "../../..", `
			scripts/package.sh $1/release &
			mkdir $1/previous && git archive $2 | tar -C $1/previous -x
			go build -C $1/previous -trimpath -o leasekv ./cmd/leasekv
			wait $!`, buildDirectory, previousRelease)
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.parallel=8", "-test.timeout=30m", "-test.run=^"+t.Name()+"$")
		child.Env, child.Stdout, child.Stderr = append(os.Environ(), buildDirectoryVariable+"="+buildDirectory), t.Output(), t.Output()
		child.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS | syscall.CLONE_NEWPID | syscall.CLONE_NEWCGROUP, Pdeathsig: syscall.SIGKILL,
		}
		require.NoError(t, child.Run())
		return
	}
	require.Equal(t, 1, os.Getpid(), "%s is set outside the test's namespaces", buildDirectoryVariable)
	syscall.Umask(0o022) // The hosts' unprivileged users read directories that the test creates.
	e := environment{
		repositoryDirectory: runScript(t, "../../..", "pwd"), releaseDirectory: filepath.Join(buildDirectory, "release"),
		previousDirectory: filepath.Join(buildDirectory, "previous"), hostDirectory: filepath.Join(buildDirectory, "hosts"),
	}
	runScript(t, buildDirectory, `
		mount --make-rprivate /
		mount -t proc proc /proc
		mount -t tmpfs tmpfs /run
		mount -t cgroup2 cgroup2 /sys/fs/cgroup
		mkdir hosts && mount -t tmpfs tmpfs hosts
		ip link set lo up
		ip link add bridge0 up type bridge
		ip address add 192.0.2.1/24 dev bridge0`)
	for name, runTest := range map[string]func(*testing.T){
		"image": e.testImage, "inventory": e.testInventory, "install": e.testInstall, "upgrade": e.testUpgrade, "failed upgrade": e.testFailedUpgrade,
		"host clock": e.testHostClock,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTest(t)
		})
	}
}

// testImage runs the unpacked image with the user, environment, directory and entry point of its configuration.
func (e environment) testImage(t *testing.T) {
	directory, command := e.createDirectory(t), filepath.Join(e.releaseDirectory, "leasekv")
	runScript(t, e.releaseDirectory, "sha256sum --check SHA256SUMS")
	runScript(t, directory, `
		mkdir layout && tar -C layout -xf $1/leasekv.oci.tar
		umoci unpack --image "layout:$(umoci list --layout layout)" bundle
		$1/leasekv init --site london:europe:127.0.0.1 $2
		mkdir bundle/rootfs/proc && mount -t proc proc bundle/rootfs/proc
		cp --parents cluster.toml ca.crt users.toml nodes/london-0.pem bundle/rootfs/etc/leasekv
		chown -R 65532 bundle/rootfs/etc/leasekv`, e.releaseDirectory, initFlags)
	var specification struct {
		Process struct {
			User struct{ UID, GID uint32 }
			Args []string
			Env  []string
			Cwd  string
		}
	}
	require.NoError(t, json.Unmarshal([]byte(runScript(t, directory, "cat bundle/config.json")), &specification))
	process := specification.Process
	require.EqualValues(t, 65532, process.User.UID)

	var log strings.Builder
	node := exec.Command(process.Args[0], strings.Fields("serve --node london-0 --data-dir /var/lib/leasekv --runtime-dir /run/leasekv")...)
	node.Dir, node.Env, node.Stderr = process.Cwd, process.Env, &log
	node.SysProcAttr = &syscall.SysProcAttr{
		Chroot: filepath.Join(directory, "bundle/rootfs"), Credential: &syscall.Credential{Uid: process.User.UID, Gid: process.User.GID},
	}
	require.NoError(t, node.Start())
	runScript(t, directory, "$1 bootstrap && $1 wait --upgraded london-0", command)
	requireWriteAndRead(t, directory)
	require.Contains(t, runScript(t, directory, "! $1 wait --to-stop london-0 2>&1", command), "has no majority without london-0")
	require.NoError(t, node.Process.Signal(syscall.SIGTERM))
	require.NoError(t, node.Wait(), &log)
	firstLine, _, _ := strings.Cut(log.String(), "\n")
	require.True(t, json.Valid([]byte(firstLine)), firstLine)
}

func (e environment) createDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp(e.hostDirectory, "operator")
	require.NoError(t, err)
	return directory
}

func connectClient(t *testing.T, operatorDirectory, site string) *client.Client {
	t.Helper()
	var store *client.Client
	waitUntil(t, func() (err error) {
		store, err = client.Connect(t.Context(), client.Options{ConfigPath: filepath.Join(operatorDirectory, "cluster.toml"), Site: site})
		return err
	})
	t.Cleanup(store.Close)
	return store
}

func requireWriteAndRead(t *testing.T, operatorDirectory string) {
	t.Helper()
	store := connectClient(t, operatorDirectory, "london")
	waitUntil(t, func() error { return store.Set(t.Context(), "key", []byte("value"), 0) })
	var value []byte
	waitUntil(t, func() (err error) { value, err = store.Get(t.Context(), "key"); return err })
	require.Equal(t, "value", string(value))
}
