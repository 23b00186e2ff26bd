package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestVoterNodeIsAddedAcrossACrashOfTheCommand(t *testing.T) {
	d := startDeployment(t, []string{"a", "b", "c"})
	keys, ctx := d.writeKeys("b-0", 100), t.Context()

	d.requireRefusal(`site "A" was spelled "a"`, "site", "add", "A", "--region=asia", d.allocateHost())
	d.requireRefusal("plus cluster_client_port_offset", "node", "add", "a-1", "--site=a", "--host="+d.loadConfig().GetListenAddresses("a-0").ClusterClient)
	t.Setenv("LEASEKV_ADMIN_USER", "monitor")
	d.requireRefusal("error: PUT", "site", "set-copies", "2")
	t.Setenv("LEASEKV_ADMIN_USER", "admin")

	arguments := []string{"node", "add", "a-1", "--site=a", d.allocateHost()}
	interrupted := d.startTool(arguments...)
	d.waitForNewNode("a-1", 0)
	interrupted.killProcess(t)
	d.requireRefusal("is in progress", "site", "set-copies", "2")
	d.startNode("a-1")
	d.changeMembership(nil, arguments...)
	if listing := d.runTool("node", "list"); !strings.Contains(listing, "no change is in progress") || strings.Count(listing, " 8      8\n") != 2 {
		t.Fatalf("expected two nodes that hold and vote on 8 ranges:\n%s", listing)
	}
	d.requireKeys("a-1", keys)

	client := d.connectToNode("a-0")
	if err := client.Set(ctx, command.MembershipKey, "", 0).Err(); err == nil || !strings.Contains(err.Error(), "reserved") {
		t.Errorf("SET of the reserved key returned %v", err)
	}
	waitUntil(t, func() error {
		iterator := client.Scan(ctx, 0, "*", 7).Iterator()
		scanned := slices.Sorted(iterator.Vals(ctx))
		if keyCount, err := client.DBSize(ctx).Result(); keyCount != int64(len(keys)) || !slices.Equal(scanned, keys) {
			return fmt.Errorf("DBSIZE returned %d, %w; SCAN returned %q, %w", keyCount, err, scanned, iterator.Err())
		}
		return nil
	})
}
