package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestParseHostsAcceptsCommonSeparators(t *testing.T) {
	const expected = "[{a europe false} {b asia false}] map[a:[h1 ::1] b:[h2]]"
	for _, content := range []string{
		"a europe h1\nb asia h2 # comment\n\na\teurope  ::1",
		"\uFEFFSite,Region,Host\r\n\"a\",\"europe\",\"h1\"\r\n,,\r\nb;asia;h2\r\na, europe, ::1\r\n",
	} {
		layout, err := parseHosts(content)
		if err != nil {
			t.Fatal(err)
		}
		if actual := fmt.Sprint(layout.sites, layout.hostsBySite); actual != expected {
			t.Errorf("%q gave %s, expected %s", content, actual, expected)
		}
	}
}

func TestParseHostsErrorsNameTheLine(t *testing.T) {
	for content, expected := range map[string]string{
		"# comment":                 "none of its 1 lines",
		"a europe h1\nb h2":         `line 2 is "b h2"`,
		"a europe h1 h2":            "line 1",
		"a europe h1\rA. europe h2": `line 2: site "A." was spelled "a"`,
		"host,site,region":          "line 1",
		"a europe h1\na asia h2\n":  `line 2: site "a" has region "asia"`,
	} {
		if _, err := parseHosts(content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q returned %v, expected %q", content, err, expected)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("site,region,host\na europe h1 # comment\n")
	f.Fuzz(func(t *testing.T, content string) {
		if layout, err := parseHosts(content); err == nil && (len(layout.sites) == 0 || len(layout.sites) != len(layout.hostsBySite)) {
			t.Fatalf("accepted %+v", layout)
		}
	})
}
