package knownissue

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// recordingTest records the verdict that a marker gives a test.
type recordingTest struct {
	testing.TB
	hasFailed bool
}

func (r *recordingTest) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyAbsentDeterministicBugFailsTest(t *testing.T) {
	for name, testCase := range map[string]struct {
		newMarker                 func(testing.TB, string) *Marker
		showsBug, expectedFailure bool
	}{
		"deterministic, present": {ExpectFailure, true, false},
		"deterministic, absent":  {ExpectFailure, false, true},
		"intermittent, present":  {ExpectIntermittentFailure, true, false},
		"intermittent, absent":   {ExpectIntermittentFailure, false, false},
	} {
		var test recordingTest
		t.Run(name, func(t *testing.T) {
			test.TB = t
			assert.False(testCase.newMarker(&test, "example"), testCase.showsBug)
		})
		require.Equal(t, testCase.expectedFailure, test.hasFailed, name)
	}
}

func findNames(pattern, text string) (names []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	return names
}

func TestMarkersAgreeWithKnownIssuesPage(t *testing.T) {
	repository := os.DirFS("../../..")
	var markerNames []string
	for _, directory := range []string{"client", "cmd", "internal", "test"} {
		require.NoError(t, fs.WalkDir(repository, directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(repository, path)
			markerNames = append(markerNames, findNames(`knownissue\.Expect\w+\(\w+, "?([^")]+)`, string(source))...)
			return err
		}))
	}
	slices.Sort(markerNames)

	page, err := fs.ReadFile(repository, "docs/known-issues.md")
	require.NoError(t, err)
	require.ElementsMatch(t, slices.Compact(markerNames), findNames("(?m)^(?:-|###) `([a-z0-9-]+)`", string(page)), "list A has the markers, and list B the entries of docs/known-issues.md")

	readme, err := fs.ReadFile(repository, "README.md")
	require.NoError(t, err)
	require.Equal(t, []string{strconv.Itoa(strings.Count(string(page), "\n### "))}, findNames(`lists (\d+) open bugs`, string(readme)), "the count in README.md")
}
