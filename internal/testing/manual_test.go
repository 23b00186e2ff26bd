package testing_test

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	citedTestPattern   = regexp.MustCompile(`\bTest[A-Z]\w*`)
	testPattern        = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

// readFiles returns the content of each file at or below roots whose name ends in suffix, keyed by its path.
func readFiles(t *testing.T, suffix string, roots ...string) map[string]string {
	t.Helper()
	contents := map[string]string{}
	for _, root := range roots {
		require.NoError(t, fs.WalkDir(repository, root, func(filePath string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(filePath, suffix) {
				return err
			}
			content, err := fs.ReadFile(repository, filePath)
			contents[filePath] = string(content)
			return err
		}))
	}
	require.NotEmpty(t, contents)
	return contents
}

// findAnchors returns the fragment identifiers that GitHub generates for the headings of page.
func findAnchors(page string) map[string]bool {
	anchors := map[string]bool{}
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(page, ""), -1) {
		slug := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		anchor := slug
		for index := 1; anchors[anchor]; index++ {
			anchor = fmt.Sprintf("%s-%d", slug, index)
		}
		anchors[anchor] = true
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	pages := readFiles(t, ".md", "README.md", "CHANGELOG.md", "docs", "journal")
	anchors := map[string]map[string]bool{}
	for pagePath, page := range pages {
		anchors[pagePath] = findAnchors(page)
	}
	for pagePath, page := range pages {
		prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(page, ""), "")
		for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
			link, err := url.Parse(match[1])
			require.NoError(t, err, pagePath)
			if link.IsAbs() {
				continue
			}
			targetPath := pagePath
			if link.Path != "" {
				targetPath = path.Join(path.Dir(pagePath), link.Path)
			}
			if _, err := fs.Stat(repository, targetPath); err != nil {
				t.Errorf("%s links to %s: %v", pagePath, link, err)
			} else if link.Fragment != "" && !anchors[targetPath][link.Fragment] {
				t.Errorf("%s links to %s, but %s has no such heading", pagePath, link, targetPath)
			}
		}
	}
}

func TestCitedTestsExist(t *testing.T) {
	testNames := map[string]bool{}
	for _, source := range readFiles(t, "_test.go", ".") {
		for _, match := range testPattern.FindAllStringSubmatch(source, -1) {
			testNames[match[1]] = true
		}
	}
	for pagePath, page := range readFiles(t, ".md", "docs") {
		for _, name := range citedTestPattern.FindAllString(page, -1) {
			assert.True(t, testNames[name], "%s cites %s, which no test file defines", pagePath, name)
		}
	}
}
