package resp

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// Usage is what a node holds. Sizes are in bytes.
type Usage struct{ KeyCount, ResidentSize, MemoryLimit int64 }

func (c *connection) handleInfo(arguments [][]byte) error {
	server := c.server
	isLoading := 1
	if server.backend.IsReady() {
		isLoading = 0
	}
	clients := server.GetStatistics()
	var usage Usage
	if server.options.GetUsage != nil {
		usage = server.options.GetUsage(server.expandIntervals(server.scopes.updateScopes(server.getTime()).served.intervals, server.listScannedKeyspaces(nil)))
	}
	var resources syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // It cannot fail with these arguments.
	sections := [][2]string{
		{"Server", fmt.Sprintf("redis_version:%s\nserver_name:leasekv\nleasekv_version:%s\nredis_mode:cluster\n"+
			"process_id:%d\nuptime_in_seconds:%d\n",
			compatibleVersion, server.options.Version, os.Getpid(), time.Since(server.startTime)/time.Second)},
		{"Clients", fmt.Sprintf("connected_clients:%d\nmaxclients:%d\nblocked_clients:%d\n",
			clients.ClientConnections, clients.MaxClientConnections, clients.WaitingClientConnections)},
		{"Memory", fmt.Sprintf("used_memory:%d\nused_memory_rss:%[1]d\nused_memory_human:%.2fM\nmaxmemory:%d\nmaxmemory_policy:noeviction\n"+
			"mem_clients_normal:%d\n", usage.ResidentSize, float64(usage.ResidentSize)/(1<<20), usage.MemoryLimit, clients.ClientMemoryBytes)},
		{"Persistence", fmt.Sprintf("loading:%d\n", isLoading)},
		{"Stats", fmt.Sprintf("total_connections_received:%d\ntotal_commands_processed:%d\nrejected_connections:%d\nevicted_keys:0\n"+
			"acl_access_denied_auth:%d\nacl_access_denied_cmd:%d\n", clients.AcceptedConnectionCount, clients.ClientCommandCount,
			clients.RejectedConnectionCount, clients.FailedLoginCount, clients.DeniedCommandCount)},
		{"Replication", "role:master\nconnected_slaves:0\n"},
		{"CPU", fmt.Sprintf("used_cpu_sys:%.6f\nused_cpu_user:%.6f\n",
			time.Duration(resources.Stime.Nano()).Seconds(), time.Duration(resources.Utime.Nano()).Seconds())},
		{"Cluster", "cluster_enabled:1\n"},
		// Parsers of this line require all three fields, although deadlines are not counted.
		{"Keyspace", fmt.Sprintf("db0:keys=%d,expires=0,avg_ttl=0\n", usage.KeyCount)},
	}
	var selected []string
	for _, section := range sections {
		names := []string{strings.ToUpper(section[0]), "ALL", "DEFAULT", "EVERYTHING"}
		isNamed := func(argument []byte) bool { return slices.Contains(names, command.NormalizeOption(argument)) }
		if len(arguments) == 1 || slices.ContainsFunc(arguments[1:], isNamed) {
			selected = append(selected, "# "+section[0]+"\n"+section[1])
		}
	}
	c.appendText(strings.ReplaceAll(strings.Join(selected, "\n"), "\n", "\r\n"))
	return nil
}
