// Package wan emulates the delays and faults of a wide-area network between sites.
package wan

import (
	"embed"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/textfile"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// maxDelayMilliseconds bounds every configured delay.
const maxDelayMilliseconds = 60_000

//go:embed topologies/*.json
var embeddedTopologies embed.FS

// Topology lists sites and the round-trip times between them.
type Topology struct {
	Sites []topology.Site `json:"sites"`
	// RoundTripMilliseconds is a square matrix in the order of Sites.
	RoundTripMilliseconds [][]float64 `json:"rtt_ms"`
	// Asymmetries lists the site pairs whose directions do not each take half of the round trip.
	Asymmetries []Asymmetry `json:"asymmetries,omitempty"`
}

// Link is one direction between two sites.
type Link struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// GetReverse returns the other direction.
func (l Link) GetReverse() Link { return Link{From: l.To, To: l.From} }

// LoadTopology returns the embedded topology "world8" or "world40", or else reads the file at nameOrPath.
func LoadTopology(nameOrPath string) (*Topology, error) {
	content, err := embeddedTopologies.ReadFile("topologies/" + nameOrPath + ".json")
	if err != nil {
		content, err = textfile.Read(nameOrPath)
		if err != nil {
			return nil, fmt.Errorf("topology %q is not world8, world40 or a readable file: %w", nameOrPath, err)
		}
	}
	parsed, err := ParseTopology(content)
	if err != nil {
		return nil, fmt.Errorf("topology %q: %w", nameOrPath, err)
	}
	return parsed, nil
}

// ParseTopology decodes and validates a topology in JSON format.
func ParseTopology(content []byte) (*Topology, error) {
	var parsed Topology
	err := textfile.DecodeJSON(content, &parsed)
	if err != nil {
		return nil, fmt.Errorf("invalid JSON: %w", err)
	}
	if err := parsed.Validate(); err != nil {
		return nil, err
	}
	return &parsed, nil
}

// Validate returns an error that names the first invalid field.
func (t *Topology) Validate() error {
	siteCount := len(t.Sites)
	if siteCount == 0 {
		return errors.New("sites is empty")
	}
	if len(t.RoundTripMilliseconds) != siteCount {
		return fmt.Errorf("rtt_ms has %d rows, expected %d (one per site)", len(t.RoundTripMilliseconds), siteCount)
	}
	for index, site := range t.Sites {
		if site.Name == "" {
			return fmt.Errorf("sites[%d].name is empty", index)
		}
		if err := topology.ValidateName("site", site.Name); err != nil {
			return fmt.Errorf("sites[%d]: %w", index, err)
		}
		if firstIndex := t.findSite(site.Name); firstIndex != index {
			return fmt.Errorf("sites[%d].name %q duplicates sites[%d].name", index, site.Name, firstIndex)
		}
		row := t.RoundTripMilliseconds[index]
		if len(row) != siteCount {
			return fmt.Errorf("rtt_ms[%d] has %d columns, expected %d (one per site)", index, len(row), siteCount)
		}
		for column, milliseconds := range row {
			if err := checkRange(fmt.Sprintf("rtt_ms[%d][%d]", index, column), milliseconds, maxDelayMilliseconds); err != nil {
				return err
			}
		}
	}
	return t.validateAsymmetries()
}

// GetRoundTrip returns the round-trip time between two sites. It is zero within a site and for an unknown site.
func (t *Topology) GetRoundTrip(siteA, siteB string) time.Duration {
	row, column := t.findSite(siteA), t.findSite(siteB)
	if row < 0 || column < 0 || row == column {
		return 0
	}
	return convertMilliseconds(t.RoundTripMilliseconds[row][column])
}

// WithVoters returns a copy of t in which exactly the sites names vote.
func (t *Topology) WithVoters(names []string) (*Topology, error) {
	changed := *t
	changed.Sites = slices.Clone(t.Sites)
	for index := range changed.Sites {
		site := &changed.Sites[index]
		site.IsVoter = slices.Contains(names, site.Name)
		site.IsStandby = site.IsStandby && !site.IsVoter
	}
	return &changed, t.CheckSites(names...)
}

// CheckSites returns an error that names the first of sites that is not in the topology.
func (t *Topology) CheckSites(sites ...string) error {
	for _, site := range sites {
		if t.findSite(site) < 0 {
			return fmt.Errorf("site %q is not in the topology", site)
		}
	}
	return nil
}

// CheckLink returns an error unless link connects two different sites of the topology.
func (t *Topology) CheckLink(link Link) error {
	if link.From == link.To {
		return fmt.Errorf("from and to are both %q, expected different sites", link.From)
	}
	return t.CheckSites(link.From, link.To)
}

func (t *Topology) findSite(name string) int {
	return slices.IndexFunc(t.Sites, func(site topology.Site) bool { return site.Name == name })
}

func checkRange(field string, value, maximum float64) error {
	if value >= 0 && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected 0 to %v", field, value, maximum)
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
