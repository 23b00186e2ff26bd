package cgroup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitsCapProcessorsAndMemory(t *testing.T) {
	const (
		unifiedMount = "30 20 0:26 / ROOT/unified rw - cgroup2 cgroup2 rw\n"
		legacyMounts = "31 20 0:27 /pod ROOT/cpu rw - cgroup cgroup rw,cpu,cpuacct\n32 20 0:28 / ROOT/memory rw - cgroup cgroup rw,memory\n"
		processors   = 8
		memoryBytes  = 1 << 30
	)
	for name, test := range map[string]struct {
		files                  map[string]string
		expectedProcessorCount int
		expectedMemoryBytes    int64
	}{
		"no cgroups": {map[string]string{"1/mountinfo": ""}, processors, memoryBytes},
		"no limits": {map[string]string{
			"1/mountinfo": unifiedMount, "1/cgroup": "0::/\n", "unified/cpu.max": "max 100000\n", "unified/memory.max": "max\n", "unified/memory.high": "max\n",
		}, processors, memoryBytes},
		"memory.high below memory.max": {map[string]string{
			"1/mountinfo": unifiedMount, "1/cgroup": "0::/\n", "unified/cpu.max": "100000 100000\n", "unified/memory.max": "9000\n", "unified/memory.high": "8000\n",
		}, 1, 8000},
		"limits of an ancestor": {map[string]string{
			"1/mountinfo": unifiedMount, "1/cgroup": "0::/pod/node\n", "unified/pod/cpu.max": "250000 100000\n", "unified/pod/memory.max": "7000\n",
			"unified/pod/node/cpu.max": "400000 100000\n", "unified/pod/node/memory.high": "8000\n", "unified/other/memory.max": "1\n",
		}, 2, 7000},
		"version 1": {map[string]string{
			"1/mountinfo": legacyMounts, "1/cgroup": "2:cpu,cpuacct:/pod/node\n1:memory:/node\n",
			"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n", "cpu/node/cpu.cfs_quota_us": "50000\n", "cpu/node/cpu.cfs_period_us": "100000\n",
			"memory/memory.limit_in_bytes": "9223372036854771712\n", "memory/node/memory.limit_in_bytes": "6000\n", "memory/pod/memory.limit_in_bytes": "1\n",
		}, 1, 6000},
		"cgroup outside the mount": {map[string]string{
			"1/mountinfo": legacyMounts, "1/cgroup": "2:cpu,cpuacct:/other\n", "cpu/cpu.cfs_quota_us": "100000\n", "cpu/cpu.cfs_period_us": "100000\n",
		}, processors, memoryBytes},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			for name, content := range test.files {
				path := filepath.Join(root, name)
				require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
				require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(content, "ROOT", root)), 0o600))
			}
			require.NoError(t, os.Symlink("1", filepath.Join(root, "self")))
			limits := readLimits(root)
			require.Equal(t, test.expectedProcessorCount, limits.CapProcessorCount(processors))
			require.Equal(t, test.expectedMemoryBytes, limits.CapMemoryBytes(memoryBytes))
		})
	}
}
