//go:build long

package logstore

import "testing"

func TestReplayEqualsMemoryWithManySeeds(t *testing.T) { runInterleavings(t, 100, 60) }
