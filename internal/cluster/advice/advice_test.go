package advice

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
)

func loadRequest(t *testing.T, nameOrPath string) Request {
	network, err := wan.LoadTopology(nameOrPath)
	require.NoError(t, err)
	request := Request{MaxLeaderCount: 2, Model: Model{Delays: ConvertRoundTrips(network.RoundTripMilliseconds), LeasePeriod: 2 * time.Second, ClockBound: time.Millisecond}}
	for _, site := range network.Sites {
		if request.SiteNames = append(request.SiteNames, site.Name); site.IsVoter {
			request.Voters = append(request.Voters, site.Name)
		}
	}
	return request
}

func buildOptions(t *testing.T, request Request) []Option {
	report, err := BuildReport(request)
	require.NoError(t, err)
	return report.Options
}

func TestSearchFindsTheOptimumOfAllVoterSets(t *testing.T) {
	request := loadRequest(t, "testdata/pacific12.json")
	s := search{Model: &request.Model, leaderCount: 2, minOutageDiameter: request.getRegionDiameter()}
	for site := range request.SiteNames {
		s.candidates = append(s.candidates, site)
	}
	found := s.findBestVoters(s.chooseLeaders(s.candidates[:5]))
	require.Zero(t, found.missingDiameter)
	for subset := range uint(1) << len(s.candidates) {
		if bits.OnesCount(subset) == 5 {
			voters := slices.DeleteFunc(slices.Clone(s.candidates), func(site int) bool { return subset>>site&1 == 0 })
			require.False(t, s.chooseLeaders(voters).isBetterThan(found.score), voters)
		}
	}
}

func TestFollowedAdviceEndsTheProposals(t *testing.T) {
	request := loadRequest(t, "testdata/pacific12.json")
	options := buildOptions(t, request)
	best := options[len(options)-1]
	require.Equal(t, BestVotersKind, best.Kind)
	for _, move := range best.Moves {
		request.Voters[slices.Index(request.Voters, move.From)] = move.To
	}
	request.LeaderSites = best.LeaderSites
	repeated := buildOptions(t, request)
	require.Len(t, repeated, 1)
	require.Equal(t, best.Voters, repeated[0].Voters)
	require.Equal(t, best.LatencyBySite, repeated[0].LatencyBySite)
}

func TestExcludedSitesGetNoVoterRole(t *testing.T) {
	request := loadRequest(t, "world8")
	request.ExcludedSites = []string{"sydney", "tokyo"}
	for _, option := range buildOptions(t, request) {
		require.NotContains(t, option.Voters, "sydney")
		require.NotContains(t, option.Voters, "tokyo")
	}
}

// TestProposalsKeepTheirFaultTolerance uses round trips that may be zero, or violate the triangle inequality.
func TestProposalsKeepTheirFaultTolerance(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		request, siteCount := Request{MaxLeaderCount: 1 + random.IntN(3)}, 1+random.IntN(8)
		roundTripsMs := make([][]float64, siteCount)
		for site := range siteCount {
			request.SiteNames = append(request.SiteNames, fmt.Sprint("site-", site))
			for range siteCount {
				roundTripsMs[site] = append(roundTripsMs[site], float64(random.IntN(4)*random.IntN(100)))
			}
		}
		request.Model = Model{Delays: ConvertRoundTrips(roundTripsMs), LeasePeriod: 2 * time.Second}
		request.Voters = request.SiteNames[:1+random.IntN(min(siteCount, 5))]
		report, err := BuildReport(request)
		require.NoError(t, err)
		current := report.Options[0]
		for _, option := range report.Options[1:] {
			require.Less(t, option.P50Ms, current.P50Ms, "seed %d", seed)
			require.Len(t, option.Voters, len(current.Voters), "seed %d", seed)
			require.Subset(t, option.Voters, option.LeaderSites, "seed %d", seed)
			require.GreaterOrEqual(t, option.OutageRoundTripMs, min(current.OutageRoundTripMs, report.RegionRoundTripMs), "seed %d", seed)
		}
	}
}

func TestInvalidRequestsNameTheirCause(t *testing.T) {
	for expected, modify := range map[string]func(*Request){
		`the voters include "paris"`:         func(r *Request) { r.Voters[0] = "paris" },
		`the excluded sites include "paris"`: func(r *Request) { r.ExcludedSites = []string{"paris"} },
		`"tokyo" is not a voter site`:        func(r *Request) { r.LeaderSites = []string{"tokyo"} },
		"there are 8 voter sites":            func(r *Request) { r.Voters = r.SiteNames },
		"the leader count is 0":              func(r *Request) { r.MaxLeaderCount = 0 },
		"needs a lease_period":               func(r *Request) { r.LeasePeriod = time.Second },
	} {
		request := loadRequest(t, "world8")
		modify(&request)
		_, err := BuildReport(request)
		require.ErrorContains(t, err, expected)
	}
}
