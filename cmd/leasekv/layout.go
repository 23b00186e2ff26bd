package main

import (
	"fmt"
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/topology"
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
