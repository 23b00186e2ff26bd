package config

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

// GetDefaultRuntimeDirectory returns a path that is unique to dataDirectory and that a reboot empties,
// as the restart counter of rule R6 requires. It does not create the directory.
func GetDefaultRuntimeDirectory(dataDirectory string) (string, error) {
	absolutePath, err := filepath.Abs(dataDirectory)
	if err != nil {
		return "", fmt.Errorf("resolve data directory %q: %w", dataDirectory, err)
	}
	parent := fmt.Sprintf("/dev/shm/leasekv-%d", os.Geteuid())
	if runtime.GOOS == "darwin" {
		parent = fmt.Sprintf("/private/tmp/leasekv-%d", os.Geteuid())
	} else if os.Geteuid() == 0 {
		parent = "/run/leasekv"
	} else if userDirectory := os.Getenv("XDG_RUNTIME_DIR"); userDirectory != "" {
		parent = filepath.Join(userDirectory, "leasekv")
	}
	digest := sha256.Sum256([]byte(absolutePath))
	return filepath.Join(parent, fmt.Sprintf("%s-%x", filepath.Base(absolutePath), digest[:8])), nil
}
