package main

import (
	"fmt"
	"os"
	"strings"
	"unicode"

	"leasekv/internal/topology"
)

// siteLayout lists sites and the hosts of their nodes.
type siteLayout struct {
	sites       []topology.Site
	hostsBySite map[string][]string
	regions     map[string]string // By site name.
}

func newSiteLayout() *siteLayout {
	return &siteLayout{hostsBySite: make(map[string][]string), regions: make(map[string]string)}
}

// checkSpelling refuses a site or region name that differs from a known one only in case or trailing punctuation.
// A misspelled name would put two voters in one failure domain.
func checkSpelling(site topology.Site, knownSites []topology.Site) error {
	isMisspelled := func(name, known string) bool {
		return name != known && strings.EqualFold(strings.TrimRight(name, "._-"), strings.TrimRight(known, "._-"))
	}
	for _, known := range knownSites {
		if isMisspelled(site.Name, known.Name) {
			return fmt.Errorf("site %q was spelled %q earlier", site.Name, known.Name)
		}
		if isMisspelled(site.Region, known.Region) {
			return fmt.Errorf("region %q was spelled %q earlier", site.Region, known.Region)
		}
	}
	return nil
}

// addNode adds a node on host, and its site if that is new.
func (l *siteLayout) addNode(site topology.Site, host string) error {
	if err := checkSpelling(site, l.sites); err != nil {
		return err
	}
	if region, isKnown := l.regions[site.Name]; !isKnown {
		l.sites, l.regions[site.Name] = append(l.sites, site), site.Region
	} else if region != site.Region {
		return fmt.Errorf("site %q has region %q, but earlier it had %q", site.Name, site.Region, region)
	}
	l.hostsBySite[site.Name] = append(l.hostsBySite[site.Name], host)
	return nil
}

// parseHosts parses a hosts file: SITE REGION HOST for each node, separated by white space, commas or semicolons,
// with an optional header line and # comments.
func parseHosts(content string) (*siteLayout, error) {
	layout, lineNumber := newSiteLayout(), 0
	content = strings.NewReplacer("\uFEFF", "", "\r\n", "\n", "\r", "\n").Replace(content)
	for line := range strings.Lines(content) {
		lineNumber++
		line, _, _ = strings.Cut(line, "#")
		fields := strings.FieldsFunc(line, func(character rune) bool {
			return unicode.IsSpace(character) || strings.ContainsRune(`,;"`, character)
		})
		if len(fields) == 0 || strings.EqualFold(strings.Join(fields, " "), "site region host") {
			continue
		}
		// A header with the columns in another order would otherwise become a site.
		if len(fields) != 3 || strings.EqualFold(fields[0], "host") || strings.EqualFold(fields[0], "region") || strings.EqualFold(fields[1], "host") {
			return nil, fmt.Errorf("line %d is %.100q, expected the 3 fields SITE REGION HOST", lineNumber, strings.TrimSpace(line))
		}
		if err := layout.addNode(topology.Site{Name: fields[0], Region: fields[1]}, fields[2]); err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if len(layout.sites) == 0 {
		return nil, fmt.Errorf("none of its %d lines is SITE REGION HOST", lineNumber)
	}
	return layout, nil
}

func readHostsFile(path string) (*siteLayout, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("--hosts: %w", err)
	}
	layout, err := parseHosts(string(content))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return layout, nil
}
