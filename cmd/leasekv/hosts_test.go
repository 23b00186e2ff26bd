package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestParseHostsAcceptsCommonSeparators(t *testing.T) {
	const expected = "[{a europe false false } {b asia false false }] map[a:[h1 ::1] b:[h2]]"
	for _, content := range []string{
		"a europe h1\nb asia h2 # comment\n\na\teurope  ::1",
		"a europe h1\nb asia h2\na europe [::1]",
		"Site,Region,Host\n\"a\",\"europe\",\"h1\"\n,,\nb;asia;h2\na, europe, ::1\n",
		"site,region,host,Remarks\na,europe,h1,\"rack 4, top\"\nb,asia,h2,\na,europe,::1,new",
		"\tsite\tregion\thost\tnotes\r\n\ta\teurope\th1\track 4, top\r\n\tb\tasia\th2\t\r\n\ta\teurope\t::1\r\n",
		"a\teurope\th1\nb\t\tasia\t\th2\t# aligned with tabs\na\teurope ::1",
		"site,region,hostname\na,europe,h1\nb,asia,h2\nsite,region,hostname\na,europe,::1",
		"sep=;\n;Site name;Region;IP address;\n;a;europe;h1;\n;b;asia;h2;\n;a;europe;::1; ",
		"host_name\tData center\tContinent\nh1\ta\teurope\nh2\tb\tasia\n::1\t\ta\u00a0europe",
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
		"# comment":                        "none of its 1 lines",
		"a europe h1\nb h2":                `line 2: found 2 fields ["b" "h2"]`,
		"a europe h1 h2":                   "line 1",
		"a europe h1\nA. europe h2":        `line 2: site "A." was spelled "a"`,
		"host,site,region":                 "none of its 1 lines",
		"Standort;Region;Rechner\na;b;c":   "line 1: the header",
		"Ort;Gebiet;Rechner\na;b;10.0.0.1": `line 1: host "Rechner"`,
		"site,region,host,voter":           "line 1: found 4 fields",
		"a b h1\nTotal 1 hosts":            "line 2: the header",
		"a,,h1":                            "line 1: the region is empty",
		"a,north america":                  "line 1: found 2 fields",
		"new york,america,h1":              `line 1: site name "new york"`,
		"a b 10.0.0":                       `line 1: host is "10.0.0"`,
		"a b h1:7000":                      `line 1: host is "h1:7000"`,
		"a,\"b,h1":                         "line 1: extraneous or missing",
		"a am\xe9rica h1":                  "line 1: the text is not UTF-8",
		"a europe h1\na asia h2\n":         `line 2: site "a" has region "asia"`,
	} {
		if _, err := parseHosts(content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q returned %v, expected %q", content, err, expected)
		}
	}
}

func TestParseHostsRejectsEmptyField(t *testing.T) {
	for _, delimiter := range []string{",", ";", "\t"} {
		for _, content := range []string{
			"site|region|host|notes\n|europe|h2|spare",
			"site|region|host|notes\nparis||h2|spare",
			"site|region|host|notes\nparis|europe||spare",
			"|site|region|host|notes\n||europe|h2|spare",
			"london|europe|h1\nparis||h2.example.com|spare",
			"london|europe|h1\nnew york||h2",
			"london|europe|h1\nashburn|north america|",
			"london|europe|h1\n|north america|h2",
		} {
			content = strings.ReplaceAll(content, "|", delimiter)
			_, err := parseHosts(content)
			require.ErrorContains(t, err, "line 2: ", "%q", content)
		}
	}
}

// An accepted file has only valid nodes, and a header before it adds none.
func FuzzParseHosts(f *testing.F) {
	f.Add("site,region,host\na europe h1 # comment\n")
	f.Add("sep=;\nIP;Site name;Region\n::1;a;\"north, america\";\n")
	f.Fuzz(func(t *testing.T, content string) {
		layout, err := parseHosts(content)
		if err != nil {
			return
		}
		require.NotEmpty(t, layout.sites)
		require.Len(t, layout.hostsBySite, len(layout.sites))
		for _, site := range layout.sites {
			require.NoError(t, topology.ValidateName("site", site.Name))
			for _, host := range layout.hostsBySite[site.Name] {
				require.True(t, config.IsValidHost(host), host)
			}
		}
		withHeader, err := parseHosts("Site;Region;Hostname\n" + content)
		require.NoError(t, err)
		require.Equal(t, layout, withHeader)
	})
}
