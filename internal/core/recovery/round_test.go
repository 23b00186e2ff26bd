package recovery

import (
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// silent stands for a node that has not answered.
const silent = StateCount

var (
	logEnd        = storage.Position{Term: 5, Index: 10}
	laterPosition = storage.Position{Term: 5, Index: 11}
)

// newRound returns the round of node 1 in a range with one voter for each state. All have the same log.
func newRound(states ...State) *Round {
	round := &Round{HolderReports: listReports(), HasSiteMajority: func() bool { return true }, HasWaited: true}
	for index := range states {
		round.ConfiguredVoters = append(round.ConfiguredVoters, topology.NodeID(index+1))
	}
	for index, state := range states {
		if voters := round.ConfiguredVoters; state != silent {
			round.Answers = append(round.Answers, &Answer{From: voters[index], State: state, Term: 5, Last: logEnd, CommittedVoters: voters, LatestVoters: voters})
		}
	}
	return round
}

func listReports(reports ...PositionReport) iter.Seq[PositionReport] { return slices.Values(reports) }

func removeSiteMajority(r *Round) { r.HasSiteMajority = func() bool { return false } }

func TestFindBlockage(t *testing.T) {
	electLeader := func(r *Round) { r.Answers[1].IsLeader = true }
	fourLogs := []State{Unproven, Unproven, Intact, Running, silent}
	setMinTerm := func(term uint64) func(*Round) { return func(r *Round) { r.MinTerm = term } }
	for name, test := range map[string]struct {
		states   []State
		adjust   func(*Round)
		expected Blockage
	}{
		"running majority":                {[]State{Lost, Running, Running, Running, silent}, electLeader, Blockage{}},
		"running majority without leader": {[]State{Lost, Running, Running, Running, silent}, nil, Blockage{VoterMissing, 5}},
		"running minority":                {[]State{Unproven, Running, Running, silent, silent}, electLeader, Blockage{VoterMissing, 4}},
		"deposed leader": {[]State{Lost, Running, Running, Running, silent}, func(r *Round) {
			r.Answers[1].IsLeader, r.Answers[2].Term = true, 6
		}, Blockage{VoterMissing, 5}},
		"newer voter set": {[]State{Unproven, Running, Running}, func(r *Round) {
			r.Answers[1].IsLeader, r.Answers[1].Last, r.Answers[1].LatestVoters = true, laterPosition, []topology.NodeID{1, 2, 3, 4}
		}, Blockage{VoterMissing, 4}},
		"four logs":                           {fourLogs, setMinTerm(5), Blockage{}},
		"four logs before a term is chosen":   {fourLogs, nil, Blockage{VoterMissing, 5}},
		"four logs in an earlier term":        {fourLogs, setMinTerm(6), Blockage{VoterMissing, 5}},
		"four logs without reports":           {fourLogs, func(r *Round) { r.MinTerm = 5; removeSiteMajority(r) }, Blockage{VoterMissing, 5}},
		"four logs and a newer configuration": {fourLogs, func(r *Round) { r.MinTerm, r.Answers[2].ConfigurationRank = 5, 2 }, Blockage{VoterMissing, 5}},
		"four logs of other voters":           {fourLogs, func(r *Round) { r.MinTerm, r.ConfiguredVoters = 5, []topology.NodeID{1, 2, 3, 5, 6} }, Blockage{VoterMissing, 5}},
		"four logs behind a holder":           {fourLogs, func(r *Round) { r.MinTerm, r.HolderReports = 5, listReports(PositionReport{7, laterPosition}) }, Blockage{HolderAhead, 7}},
		"three logs and a lost one":           {[]State{Unproven, Lost, Intact, Running, silent}, setMinTerm(5), Blockage{VoterMissing, 5}},
		"all rebooted":                        {[]State{Unproven, Unproven, Lost}, nil, Blockage{}},
		"all rebooted without reports":        {[]State{Unproven, Unproven, Intact}, removeSiteMajority, Blockage{Cause: PositionReportsMissing}},
		"one rebooted without reports":        {[]State{Unproven, Intact, Running}, removeSiteMajority, Blockage{}},
		"majority lost":                       {[]State{Lost, Lost, Running}, nil, Blockage{Cause: DisksLost}},
		"stopped voter":                       {[]State{Unproven, Unproven, Stopped}, nil, Blockage{VoterMissing, 3}},
		"holder ahead":                        {[]State{Unproven, Unproven, Unproven}, func(r *Round) { r.HolderReports = listReports(PositionReport{7, laterPosition}) }, Blockage{HolderAhead, 7}},
		"holder ahead in an older term": {[]State{Unproven}, func(r *Round) {
			r.HolderReports = listReports(PositionReport{7, storage.Position{Term: 4, Index: 11}})
		}, Blockage{HolderAhead, 7}},
		"former voter ahead":              {[]State{Unproven, Intact, Lost}, func(r *Round) { r.Answers[2].HighestCommitted = laterPosition }, Blockage{HolderAhead, 3}},
		"silent configured voter":         {[]State{Unproven, Intact, Lost}, func(r *Round) { r.ConfiguredVoters = []topology.NodeID{1, 2, 4} }, Blockage{VoterMissing, 4}},
		"newer configuration":             {[]State{Unproven, Intact, Lost}, func(r *Round) { r.Answers[2].ConfigurationRank = 2 }, Blockage{VoterMissing, 3}},
		"intact majority":                 {[]State{Intact, Intact, Running, silent, silent}, nil, Blockage{}},
		"intact majority without reports": {[]State{Intact, Running, Running, silent, silent}, removeSiteMajority, Blockage{VoterMissing, 4}},
		"all intact without reports":      {[]State{Intact, Intact, Intact}, removeSiteMajority, Blockage{}},
		"intact beside running majority":  {[]State{Intact, Running, Running, Running, silent}, removeSiteMajority, Blockage{}},
		"only an unproven log has the write": {[]State{Intact, Intact, Unproven}, func(r *Round) {
			r.Answers[2].Last, r.Answers[2].HighestCommitted = laterPosition, laterPosition
		}, Blockage{HolderAhead, 3}},
		"intact majority early":   {[]State{Intact, Intact, silent}, func(r *Round) { r.HasWaited = false }, Blockage{VoterMissing, 3}},
		"intact minority":         {[]State{Intact, Unproven, silent}, nil, Blockage{VoterMissing, 3}},
		"intact beside new voter": {[]State{Intact, Lost}, nil, Blockage{}},
		"superseded confirmer":    {[]State{Intact, Intact, silent}, func(r *Round) { r.Answers[0].Generations = Generations{2: 1} }, Blockage{VoterMissing, 3}},
	} {
		round := newRound(test.states...)
		if test.adjust != nil {
			test.adjust(round)
		}
		require.Equal(t, test.expected, round.FindBlockage(), name)
	}
}

func TestEveryCauseIsDescribed(t *testing.T) {
	for cause := NotBlocked + 1; cause < CauseCount; cause++ {
		require.NotEmpty(t, Blockage{Cause: cause}.Describe("a"), "cause %d", cause)
	}
}

func FuzzReadGenerations(f *testing.F) {
	f.Add(Generations{1: 2, 300: 1 << 40}.AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := wire.NewReader(data)
		if decoded := ReadGenerations(&reader); reader.GetError() == nil {
			reader = wire.NewReader(decoded.AppendTo(nil))
			require.Equal(t, decoded, ReadGenerations(&reader))
		}
	})
}

// The silent voter may have the holder's writes. Only HolderAhead keeps a recovery without both from passing as lossless.
func TestHolderAheadOfAnsweringVotersAllowsForSilentVoter(t *testing.T) {
	round := newRound(Intact, Running, silent)
	round.HolderReports = listReports(PositionReport{7, laterPosition})
	require.Equal(t, Blockage{HolderAhead, 7}, round.FindBlockage())
	require.Contains(t, round.FindBlockage().Describe("a"), "a voter that has them does not answer yet")
}
