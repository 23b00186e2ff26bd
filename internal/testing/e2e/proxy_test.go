package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
)

// startProxy returns the address of a proxy that must stop cleanly when the test ends.
func startProxy(t *testing.T, configPath string, arguments ...string) string {
	_, address := startProxyProcess(t, configPath, arguments...)
	return address
}

func startProxyProcess(t *testing.T, configPath string, arguments ...string) (_ *os.Process, address string) {
	process := exec.Command(executable, append([]string{"proxy", "--config", configPath, "--listen=127.0.0.1:0"}, arguments...)...)
	process.Stderr = t.Output()
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		require.NoError(t, process.Process.Signal(os.Interrupt))
		require.NoError(t, process.Wait())
	})
	line, _ := bufio.NewReader(output).ReadString('\n')
	require.Regexp(t, "^ready", line)
	return process.Process, strings.TrimSpace(line[strings.LastIndex(line, " "):])
}

func TestProxyWithTLSAndUsers(t *testing.T) {
	d, ctx := startDeployment(t, []string{"a", "a"}), t.Context()
	d.requireRefusal(`site "z" is not in the cluster`, "proxy", "--site=z", "--listen=127.0.0.1:0")
	d.requireRefusal("is not loopback", "proxy", "--site=a", "--listen=:0")
	d.runTool("user", "add", "cards", "--role=read-write", "--keys=card:*")
	keys, certificatePath := d.writeKeys("a-0", 50), security.GetNodeCertificatePath(d.directory, "a-0")
	address := startProxy(t, filepath.Join(d.directory, "cluster.toml"), "--site=a", "--tls-cert", certificatePath, "--tls-key", certificatePath)
	connect := func(userName, passwordOwner string, protocol int) *redis.Client {
		access, err := security.LoadClientAccess(d.directory, passwordOwner)
		require.NoError(t, err)
		options := &redis.Options{Addr: address, TLSConfig: access.TLSConfig, Protocol: protocol, MaxRetries: -1, ClientName: "no-resends", ReadTimeout: 10 * time.Second}
		if userName != "" {
			options.Username, options.Password = userName, access.Password
		}
		client := redis.NewClient(options)
		t.Cleanup(func() { require.NoError(t, client.Close()) })
		return client
	}

	for _, protocol := range []int{2, 3} {
		application := connect("app", "app", protocol)
		require.ElementsMatch(t, keys, finishScan(t, application, 0))
		require.EqualValues(t, len(keys), application.DBSize(ctx).Val())
		require.Equal(t, fmt.Sprint(keys), fmt.Sprint(application.MGet(ctx, keys...).Val()))
		require.Contains(t, application.Info(ctx).Val(), "redis_mode:standalone")
		require.Contains(t, application.Do(ctx, "HELLO").String(), "standalone")
		for _, expected := range []error{redis.TxFailedErr, nil} {
			require.Equal(t, expected, application.Watch(ctx, func(transaction *redis.Tx) error {
				if expected != nil {
					setValue(t, application, keys[0], keys[0])
				}
				_, err := transaction.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Set(ctx, keys[0], keys[0], 0).Err() })
				return err
			}, keys[0]))
		}
		require.ErrorContains(t, connect("", "app", protocol).Get(ctx, keys[0]).Err(), "NOAUTH")
		require.ErrorContains(t, connect("app", "edge-reader", protocol).Get(ctx, keys[0]).Err(), "WRONGPASS")
		require.ErrorContains(t, connect("edge-reader", "edge-reader", protocol).Del(ctx, keys[0]).Err(), "NOPERM")
	}

	restricted := connect("cards", "cards", 3)
	for _, key := range []string{"card:{foo}", "card:{bar}"} { // Each node must have loaded the user.
		setValue(t, restricted, key, strings.Repeat("x", 1<<20))
	}
	require.ErrorContains(t, restricted.Get(ctx, keys[0]).Err(), "NOPERM")
	require.Regexp(t, "^NOPERM", restricted.Del(ctx, "card:{foo}", keys[0]).Err())
	require.ElementsMatch(t, []string{"card:{foo}", "card:{bar}"}, finishScan(t, restricted, 0))
	requireValue(t, restricted, "card:{foo}", strings.Repeat("x", 1<<20))
	d.runTool("user", "remove", "cards")
	waitUntil(t, func() error { return checkErrorText(restricted.Exists(ctx, "card:{foo}").Err(), "NOAUTH") })
	waitUntil(t, func() error { return checkErrorText(restricted.Exists(ctx, "card:{foo}").Err(), "WRONGPASS") })
}
