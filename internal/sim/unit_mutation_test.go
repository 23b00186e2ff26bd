//go:build long

package sim

import (
	"os/exec"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

// unitMutations remove guards whose states no seed reaches, by the name of the test in their package that must fail.
var unitMutations = map[string][]mutation{
	"TestEachLogBatchReportsItsOwnGrantAges": {
		{"r3-ages-of-earlier-batch", "replica/release.go", "p.grantAgesBatch != e.logBatchNumber || ", ""},
	},
	"TestFindCommitIndex": {
		{"r3-commit-past-voter-change", "core/lease/release.go", "pending = pending[:changeIndex]", ""},
		{"r3-commit-of-earlier-term", "core/lease/release.go", " || pending[len(pending)-1].Term != term", ""},
	},
	"TestLocalReadNeedsTheLeaseOfItsOwnView": {
		{"r4-lease-of-earlier-view", "replica/view.go", "v.Lease != group", "false"},
	},
	"TestFeedEntryExtendsOnlyTheLogOfItsPredecessor": {
		{"r8-feed-ignores-preceding-term", "replica/follow.go", "Term: precedingTerm,", "Term: last.Term,"},
	},
	"TestRaftMessageNeedsASubscriptionOfTheSameEpoch": {
		{"r8-divergent-voter-takes-part", "replica/conflict.go", "if len(r.ancestry) == 0 {", "if true {"},
	},
	"TestHolderIgnoresTheCoverOfADivergentEpoch": {
		{"r8-cover-without-ballot", "replica/cover.go", ", Ballot: r.ancestry.GetBallot()", ""},
	},
	"TestEntryAtTheRaftBaseNeedsNoPromise": {
		{"r9-raft-base-needs-promises", "replica/replica.go", " || r.precedesRaftBase(next)", ""},
	},
	"TestFeedStartsOnlyAfterHolderKnowsTheEpoch": {
		{"r8-feed-before-epoch-is-known", "replica/voter_stream.go", "lineage.GetEpoch(holder.report.Term) == r.Epoch", "lineage.GetEpoch(holder.report.Term) <= r.Epoch"},
	},
}

func TestUnitMutations(t *testing.T) {
	for testName, list := range unitMutations {
		for _, next := range list {
			t.Run(next.name, func(t *testing.T) {
				t.Parallel()
				mutantPath := buildMutant(t, next, path.Join("..", path.Dir(next.file)))
				output, _ := exec.CommandContext(t.Context(), mutantPath, "-test.run=^"+testName+"$").CombinedOutput()
				require.Contains(t, string(output), "--- FAIL: "+testName)
			})
		}
	}
}
