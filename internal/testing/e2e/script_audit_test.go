package e2e

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/security"
)

// A stall can repeat a script, so TestLeaderReportsDeniedWriteOnce checks the exact count.
func TestDeniedWriteOfScriptHasAuditRecord(t *testing.T) {
	t.Parallel()
	d, ctx := newSecureDeployment(t).startCluster(t), t.Context()
	d.runTool(t, "user add purchase --role read-write --keys {card}:* --write-keys {card}:spent --clear refuse_resends")
	access := d.loadAccess(t, "purchase")
	client := redis.NewClient(&redis.Options{
		Addr: d.cluster.Nodes[0].ClientAddress, TLSConfig: access.TLSConfig, Username: access.UserName, Password: access.Password, MaxRetries: -1, ReadTimeout: -1,
	})
	defer client.Close()
	var previousCount uint64
	for _, test := range []struct {
		source   string
		isDenied bool
	}{
		{"redis.call('GET', KEYS[1]) return redis.call('INCR', KEYS[2])", false},
		{"return redis.error_reply('NOPERM No permissions to access a key')", false},
		{"return redis.call('DEL', KEYS[1])", true},
		{"redis.pcall('DEL', KEYS[1]) return redis.call('INCR', KEYS[2])", true},
	} {
		waitUntil(t, func() error {
			if err := client.Eval(ctx, test.source, []string{"{card}:freeze", "{card}:spent"}).Err(); err != nil && !strings.Contains(err.Error(), "NOPERM") {
				return err
			}
			return nil
		})
		var logs string
		var deniedCount uint64
		for _, node := range d.cluster.Nodes {
			var state admin.Status
			waitUntil(t, func() (err error) {
				state, err = admin.NewUserClient(d.loadAccess(t, security.AdminUserName), node.AdminAddress).GetStatus(ctx)
				return err
			})
			logs, deniedCount = logs+d.readLog(t, node.Name), deniedCount+state.DeniedCommandCount
		}
		require.Equal(t, test.isDenied, deniedCount > previousCount, test.source)
		require.EqualValues(t, deniedCount, strings.Count(logs, `"user":"purchase","origin":"`+d.cluster.Nodes[0].Name+`","command":"eval"`))
		require.NotContains(t, logs, "{card}:freeze")
		previousCount = deniedCount
	}
}
