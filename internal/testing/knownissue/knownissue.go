// Package knownissue marks the assertion of a test that shows an open bug.
//
// The test runs its real steps with its own *testing.T, so a failed setup fails it. Only the assertion that shows the
// bug gets the marker:
//
//	assert.Equal(knownissue.ExpectFailure(t, "stale-read-after-pause"), "frozen", value)
//
// The name is a string literal, and identifies an entry of docs/known-issues.md.
package knownissue

import (
	"fmt"
	"sync/atomic"
	"testing"
)

// Marker is an assert.TestingT that logs failures without failing the test. Several assertions may share one.
type Marker struct {
	test      testing.TB
	name      string
	hasFailed atomic.Bool
}

// ExpectFailure marks a deterministic bug: the test fails at its end unless an assertion on the result has failed.
func ExpectFailure(test testing.TB, name string) *Marker {
	marker := ExpectIntermittentFailure(test, name)
	test.Cleanup(func() {
		if !marker.hasFailed.Load() && !test.Failed() {
			test.Errorf("known issue %s did not show; if it is fixed, remove its marker and its entry in docs/known-issues.md", name)
		}
	})
	return marker
}

// ExpectIntermittentFailure marks a bug that depends on timing, so that a run may not show it.
func ExpectIntermittentFailure(test testing.TB, name string) *Marker {
	return &Marker{test: test, name: name}
}

// Errorf implements assert.TestingT.
func (m *Marker) Errorf(format string, arguments ...any) {
	m.hasFailed.Store(true)
	m.test.Logf("known issue %s: %s", m.name, fmt.Sprintf(format, arguments...))
}
