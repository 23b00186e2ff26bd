package core_test

import (
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// valuePackages define plain types and interfaces, which every layer may use.
var valuePackages = []string{"base/clock", "base/cpucache", "base/keyvalue", "base/wire", "cluster/topology", "storage"}

// allowedImports orders the layers. The core cannot reach the engine or a policy, and a policy cannot reach the core.
var allowedImports = map[string][]string{
	"core/field":     nil,
	"core/lineage":   {"core/field"},
	"core/recovery":  {"core/consensus", "core/field", "core/lineage", "core/rangelog"},
	"core/rangelog":  {"core/field", "core/lineage"},
	"core/lease":     {"core/field", "core/lineage", "core/rangelog"},
	"core/consensus": {"core/field", "core/lineage", "core/rangelog"},
	"engine/message": {"core/consensus", "core/field", "core/lease", "core/lineage", "core/rangelog", "core/recovery"},
	"engine/policy":  nil,

	"engine/logwriter":    {"core/rangelog"},
	"engine/settingssync": {"cluster/settings", "core/field", "core/rangelog", "engine/message"},
}

// effectPackages would let a layer act or decide other than through its parameters and results.
var effectPackages = []string{"os", "net", "log", "log/slog", "math/rand/v2", "sync"}

func TestOnlyConsensusImportsRaft(t *testing.T) {
	require.NoError(t, filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || path == filepath.Join("..", "core", "consensus") {
			return err
		}
		layer, _ := build.ImportDir(path, 0) // A directory without Go files has no imports.
		for _, imported := range layer.Imports {
			require.NotContains(t, imported, "go.etcd.io/raft", "import of %s", path)
		}
		return nil
	}))
}

func TestLayersImportOnlyLowerLayers(t *testing.T) {
	sources, err := filepath.Glob("*/*.go")
	require.NoError(t, err)
	for _, source := range sources {
		require.Contains(t, allowedImports, "core/"+filepath.Dir(source))
	}
	for name, allowed := range allowedImports {
		layer, err := build.ImportDir(filepath.Join("..", name), 0)
		require.NoError(t, err)
		for _, path := range layer.Imports {
			require.NotContains(t, effectPackages, path, "import of %s", name)
			if imported, isInternal := strings.CutPrefix(path, "github.com/leasekv/leasekv/internal/"); isInternal {
				require.Contains(t, slices.Concat(valuePackages, allowed), imported, "import of %s", name)
			}
		}
	}
}
