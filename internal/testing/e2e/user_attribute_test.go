package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/cluster/security"
)

// connectThroughProxy starts a proxy in the operator's directory. The client's connections have no name.
func (d *secureDeployment) connectThroughProxy(t *testing.T, site string) *redis.Client {
	t.Helper()
	access := d.loadAccess(t, security.ApplicationUserName)
	proxied := redis.NewClient(&redis.Options{
		Addr:     startProxy(t, filepath.Join(d.operatorDirectory, "cluster.toml"), "--site", site, "--no-fallback"),
		Username: access.UserName, Password: access.Password, MaxRetries: -1, ReadTimeout: 10 * time.Second,
	})
	t.Cleanup(func() { require.NoError(t, proxied.Close()) })
	return proxied
}

func TestChangedAttributesApplyToOpenConnectionOfProxy(t *testing.T) {
	t.Parallel()
	d, ctx := newSecureDeployment(t).startCluster(t), t.Context()
	connection := d.connectThroughProxy(t, "london").Conn()
	defer connection.Close()
	writeValue := func() error { return connection.Set(ctx, "key", "value", 0).Err() }
	waitUntil(t, func() error { return checkErrorText(writeValue(), "has refuse_resends") })

	d.runTool(t, "user change app --clear refuse_resends --set require_deadline")
	require.Regexp(t, `app +read-write +1 +\* +require_deadline\n`, d.runTool(t, "user list"))
	require.ErrorContains(t, writeValue(), "has require_deadline")
	require.NoError(t, connection.Do(ctx, "CLIENT", "DEADLINE", int64(1)<<41).Err())
	waitUntil(t, writeValue)
	require.NoError(t, connection.Do(ctx, "CLIENT", "DEADLINE", 0).Err())
	_, err := connection.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Del(ctx, "key").Err() })
	require.ErrorContains(t, err, "has require_deadline")
	require.NoError(t, connection.Do(ctx, "CLIENT", "DEADLINE", int64(1)<<41).Err())
	require.NotContains(t, connection.Del(ctx, "key", "other").String(), "NOPERM")
	require.NoError(t, os.WriteFile(filepath.Join(d.operatorDirectory, "keys.csv"), []byte("key,value\na,1\n"), 0o600))
	d.runTool(t, "import keys.csv")

	d.runTool(t, "user change app --set require_once")
	require.ErrorContains(t, writeValue(), "has require_once")
	d.requireToolError(t, "has require_once", "import keys.csv --overwrite")
	d.runTool(t, "import keys.csv --overwrite --user loader")
	own, err := client.Connect(ctx, client.Options{ConfigPath: filepath.Join(d.operatorDirectory, "cluster.toml")})
	require.NoError(t, err)
	defer own.Close()
	require.NoError(t, own.Set(ctx, "key", []byte("value"), 0))
}
