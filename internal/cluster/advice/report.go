package advice

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// MinGainPercent is the part of the median latency that a proposal must save over the simpler ones.
const MinGainPercent = 1

// Request describes the current cluster, and limits the proposals.
type Request struct {
	Model
	// SiteNames is in the order of Delays. The report only repeats the names.
	SiteNames      []string
	Voters         []string
	LeaderSites    []string
	ExcludedSites  []string // They get no voter role that they do not have.
	MaxLeaderCount int
}

// Kind names an Option.
type Kind string

// The kinds, in the order of the changes that they need.
const (
	CurrentKind    Kind = "current"
	LeadersKind    Kind = "leaders"
	OneMoveKind    Kind = "one-move"
	BestVotersKind Kind = "best-voters"
)

// Move passes a voter role on.
type Move struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// Option is one placement, with its predictions.
type Option struct {
	Kind        Kind     `json:"kind"`
	Voters      []string `json:"voters"`
	LeaderSites []string `json:"leader_sites"`
	Moves       []Move   `json:"moves"`
	Percentiles
	LatencyBySite map[string]Percentiles `json:"sites"`

	// FailureP50Ms is the median while the voter site that matters most is down. It is zero if that stops the cluster.
	FailureP50Ms float64 `json:"failure_p50_ms"`
	// RegionVoters is the largest group of voters in one region, and RegionLeaders that of leader sites.
	RegionVoters  []string `json:"region_voters"`
	RegionLeaders []string `json:"region_leaders"`
	// OutageRoundTripMs is the longest round trip within the smallest area whose failure stops the cluster.
	OutageRoundTripMs float64 `json:"outage_round_trip_ms"`
}

// Report has the current placement first, and then those that improve on every earlier one.
type Report struct {
	// RegionRoundTripMs bounds the round trips within a region.
	RegionRoundTripMs float64  `json:"region_round_trip_ms"`
	Options           []Option `json:"options"`
}

// BuildReport validates request, and searches for better placements.
func BuildReport(request Request) (Report, error) {
	current, excluded, err := request.resolveNames()
	if err != nil {
		return Report{}, err
	}
	s := search{Model: &request.Model, leaderCount: request.MaxLeaderCount}
	s.minOutageDiameter = min(s.getRegionDiameter(), s.getOutageDiameter(current.Voters))
	for site := range request.SiteNames {
		isReachable := s.getMaxRoundTrip(site) <= policy.Timing{Period: request.LeasePeriod}.GetMaxRoundTrip()
		if isVoter := slices.Contains(current.Voters, site); isVoter && !isReachable {
			return Report{}, fmt.Errorf("voter site %q has a round trip of %v, which needs a lease_period of four times that, not %v",
				request.SiteNames[site], s.getMaxRoundTrip(site).Round(time.Millisecond), request.LeasePeriod)
		} else if isVoter || isReachable && !slices.Contains(excluded, site) {
			s.candidates = append(s.candidates, site)
		}
	}
	report := Report{convertToMilliseconds(2 * s.getRegionDiameter()), []Option{request.buildOption(CurrentKind, current, current)}}
	addOption := func(kind Kind, proposed scoredPlacement) {
		option := request.buildOption(kind, current, proposed.Placement)
		if option.P50Ms < report.Options[len(report.Options)-1].P50Ms*(100-MinGainPercent)/100 {
			report.Options = append(report.Options, option)
		}
	}
	start := s.chooseLeaders(current.Voters)
	addOption(LeadersKind, start)
	addOption(OneMoveKind, s.moveOneVoter(start))
	addOption(BestVotersKind, s.findBestVoters(start))
	return report, nil
}

func (r *Request) resolveNames() (current Placement, excluded []int, err error) {
	findSites := func(description string, names []string) (sites []int) {
		for _, name := range names {
			if site := slices.Index(r.SiteNames, name); site < 0 {
				err = fmt.Errorf("the %s include %.80q, which is not a site", description, name)
			} else if !slices.Contains(sites, site) {
				sites = append(sites, site)
			}
		}
		return sites
	}
	current, excluded = Placement{findSites("voters", r.Voters), findSites("leader sites", r.LeaderSites)}, findSites("excluded sites", r.ExcludedSites)
	for _, site := range current.Leaders {
		if !slices.Contains(current.Voters, site) {
			err = fmt.Errorf("the leader site %q is not a voter site", r.SiteNames[site])
		}
	}
	switch {
	case err != nil:
	case len(current.Voters) == 0 || len(current.Voters) > topology.MaxVoterCount:
		err = fmt.Errorf("there are %d voter sites, expected 1 to %d, so that every range has the same", len(current.Voters), topology.MaxVoterCount)
	case r.MaxLeaderCount < 1:
		err = fmt.Errorf("the leader count is %d, expected at least 1", r.MaxLeaderCount)
	}
	return current, excluded, err
}

func (r *Request) listNames(sites []int) []string {
	names := []string{}
	for _, site := range sites {
		names = append(names, r.SiteNames[site])
	}
	slices.Sort(names)
	return names
}

func (r *Request) buildOption(kind Kind, current, p Placement) Option {
	total, byOrigin := r.PredictLatency(p)
	option := Option{
		Kind: kind, Voters: r.listNames(p.Voters), LeaderSites: r.listNames(p.Leaders), Moves: r.listMoves(current.Voters, p.Voters),
		Percentiles: total, LatencyBySite: map[string]Percentiles{}, FailureP50Ms: r.predictWorstFailure(p),
		RegionVoters: r.listNames(r.findLargestRegion(p.Voters)), RegionLeaders: r.listNames(r.findLargestRegion(p.Leaders)),
		OutageRoundTripMs: convertToMilliseconds(2 * r.getOutageDiameter(p.Voters)),
	}
	for site, latency := range byOrigin {
		option.LatencyBySite[r.SiteNames[site]] = latency
	}
	return option
}

// listMoves orders the moves so that the voters stay spread out between them.
func (r *Request) listMoves(current, target []int) []Move {
	type step struct {
		Move
		voters []int
	}
	moves := []Move{}
	for {
		var steps []step
		for index, from := range current {
			for _, to := range target {
				if !slices.Contains(target, from) && !slices.Contains(current, to) {
					steps = append(steps, step{Move{r.SiteNames[from], r.SiteNames[to]}, slices.Replace(slices.Clone(current), index, index+1, to)})
				}
			}
		}
		if len(steps) == 0 {
			return moves
		}
		best := slices.MaxFunc(steps, func(left, right step) int {
			return cmp.Compare(r.getOutageDiameter(left.voters), r.getOutageDiameter(right.voters))
		})
		moves, current = append(moves, best.Move), best.voters
	}
}
