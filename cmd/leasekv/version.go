package main

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
)

// unknownVersion is the toolchain's version for a build without a commit, as from a source archive.
const unknownVersion = "(devel)"

// describeBuild returns the output of --version.
func describeBuild() string {
	details := []string{runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
	if build, hasBuildInfo := debug.ReadBuildInfo(); hasBuildInfo {
		for _, setting := range build.Settings {
			if setting.Key == "CGO_ENABLED" || setting.Key == "vcs.revision" || setting.Key == "vcs.time" {
				details = append(details, setting.Key+"="+setting.Value)
			}
		}
	}
	return fmt.Sprintf("leasekv %s (%s)", getVersion(), strings.Join(details, ", "))
}

// getVersion returns the module version that the Go toolchain derived from the commit, or else a hash of the executable.
var getVersion = sync.OnceValue(func() string {
	if build, hasBuildInfo := debug.ReadBuildInfo(); hasBuildInfo && build.Main.Version != unknownVersion {
		return build.Main.Version
	}
	digest, err := hashExecutable()
	if err != nil {
		return unknownVersion
	}
	return fmt.Sprintf("devel-%016x", digest)
})

func hashExecutable() (uint64, error) {
	path, err := os.Executable()
	if err != nil {
		return 0, err
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	hasher := xxh3.New()
	_, err = io.Copy(hasher, file)
	return hasher.Sum64(), err
}
