package main

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/google/pprof/profile"
)

// workKind is a use of a node's CPU time.
type workKind int

const (
	computation workKind = iota
	socketCalls
	fileCalls
	scheduling
	workKindCount
)

// classifyStack takes the names of a stack's functions, from the innermost.
func classifyStack(names []string) workKind {
	hasFunction := func(parts ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool {
			return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(name, part) })
		})
	}
	switch {
	case hasFunction("runtime.schedule", "runtime.sysmon", "runtime.wakep", "runtime.futex"):
		return scheduling
	case len(names) == 0 || !strings.Contains(names[0], "Syscall"):
		return computation
	case hasFunction("/internal/storage", "/internal/base/disk"):
		return fileCalls
	default:
		return socketCalls
	}
}

func readWorkShares(profilePath string) (shares [workKindCount]float64, err error) {
	content, err := os.ReadFile(profilePath)
	if err != nil {
		return shares, err
	}
	parsed, err := profile.ParseData(content)
	if err != nil {
		return shares, fmt.Errorf("%s: %w", profilePath, err)
	}
	var sampleCount float64
	for _, stack := range parsed.Sample {
		var names []string
		for _, location := range stack.Location {
			for _, line := range location.Line {
				names = append(names, line.Function.Name)
			}
		}
		shares[classifyStack(names)] += float64(stack.Value[0])
		sampleCount += float64(stack.Value[0])
	}
	for kind := range shares {
		shares[kind] /= max(sampleCount, 1)
	}
	return shares, nil
}
