package sim

// unitMutations remove guards whose states no seed reaches, by the name of the test in their package that must fail.
var unitMutations = map[string][]mutation{
	"TestVoterThatWasDestroyedEarlierCounts": {
		{"r12-destroyed-sites-forgotten", "cluster/forcedrecovery/unfenced_voters.go", ".GetLayoutWithDestroyedNodes()", ".BuildSiteLayout()"},
	},
	"TestVotersOfTheFileDoNotRuleOutServingStandbys": {
		{"r12-destroyed-standbys-not-counted", "cluster/forcedrecovery/unfenced_voters.go", "countCommonNodes(silent, destroyed) == 0", "true"},
	},
	"TestAcknowledgementsAreDueTogetherOnlyAtVotersThatShareRanges": {
		{"r9-acknowledgement-groups-not-merged", "engine/replica/lease_acknowledgement.go", "if p.acknowledgementGroup == number {", "if false {"},
	},
	"TestEachLogBatchReportsItsOwnGrantAges": {
		{"r3-ages-of-earlier-batch", "engine/replica/lease_release.go", "p.grantAgesBatch != e.logWriter.GetFinishedBatchCount() || ", ""},
	},
	"TestLastStagedChunkInvalidatesCopy": {
		{"r7-staged-snapshot-keeps-copy-valid", "engine/replica/snapshot_install.go", "if install.isStaged && isLast {", "if false {"},
	},
	"TestStallsAloneSlowNoOrdinaryWrite": {
		{"stalls-count-as-congestion", "engine/policy/congestion.go", "discountStalls(nodes)", ""},
	},
	"TestRefusedWriteOfASequenceDoesNotReachTheNextLeader": {
		{"r5-refused-proposal-is-relayed", "engine/replica/leader.go", "return p.isDiscarded", "return false"},
	},
	"TestOrderedRunsHideNoWrite": {
		{"r4-run-with-earlier-time", "core/rangelog/block_summary.go", " || next.VisibleAt < previous.VisibleAt", ""},
		{"r4-run-with-earlier-proposal", "core/rangelog/block_summary.go", " || next.GetProposalTime() < previous.GetProposalTime()", ""},
	},
	"TestGenerationIsRepeatedOnlyAfterLateAnswer": {
		{"r6-repeated-generation-without-first-answer", "core/recovery/generation.go", "known == p.proposed && slices.Contains(p.acceptors, from)", "known == p.proposed"},
	},
	"TestLeavingLeaderChoosesVoterThatKeepsMajority": {
		{"silent-voters-not-reported", "engine/replica/lease_holder_stream.go", "p.silentVoters = d.ReadSilentVoters()", ""},
	},
	"TestLeaseExpiry": {
		{"r2-no-pause-margin", "core/lease/holder.go", " - g.pauseMargin", ""},
	},
	"TestEvaluateExpiration": {
		{"r10-absent-by-latest", "core/lease/expiry.go", "record.ExpiresAt <= startedAt.earliest", "record.ExpiresAt <= startedAt.horizon"},
		{"r10-present-by-start-time", "core/lease/expiry.go", "time.Duration(readClock().Latest).Milliseconds()", "startedAt.horizon"},
		{"r10-unbounded-clock-ignores-intents", "core/lease/expiry.go", "announced.SealedUntil", "0*announced.SealedUntil"},
		{"r10-unbounded-clock-ignores-entries", "core/lease/expiry.go", "pending.SealedUntil", "0*pending.SealedUntil"},
	},
	"TestRoundWaitsForLongestCandidacy": {
		{"r11-vote-wait-not-extended", "core/recovery/machine.go", "m.maxCandidacy, m.longestCandidacy))", "m.maxCandidacy, 0))"},
	},
	"TestRaisedMaxAgeDoesNotOverstateAgeOfPrunedGrantee": {
		{"r11-pruned-grantee-ignored", "core/lease/grantor.go", "max(g.startedAt, now.Add(-g.maxAge))", "g.startedAt"},
	},
	"TestFindCommitIndex": {
		{"r3-commit-past-voter-change", "core/lease/release.go", "pending = pending[:changeIndex]", ""},
		{"r3-commit-of-earlier-term", "core/lease/release.go", " || pending[len(pending)-1].Term != term", ""},
	},
	"TestTailIsConsecutiveAndOfOneTerm": {
		{"r3-tail-of-two-terms", "core/lease/tail.go", "Term: previous.Term,", "Term: next.Term,"},
		{"r3-tail-survives-its-base", "core/lease/tail.go", " || !isSuccessor(t.entries[0].Position, committed)", ""},
	},
	"TestTailIsCommittedOnlyByItsOwnTerm": {
		{"r3-tail-committed-by-later-term", "core/lease/tail.go", "proof.Term != committed.Term", "proof.Term < committed.Term"},
		{"r3-tail-committed-beyond-proof", "core/lease/tail.go", " || proof.Index <= committed.Index", ""},
	},
	"TestPromiseTimeNeverDecreases": {
		{"r9-time-lowered", "core/lease/promise.go", "until <= max(previous, wall.Latest)", "until <= wall.Latest"},
		{"r9-lower-index-keeps-time", "core/lease/promise.go", "if releasedIndex < p.index {", "if false {"},
		{"r9-index-survives-epoch", "core/lease/promise.go", "p.index, p.last.VisibleAt = 0, 0", "p.last.VisibleAt = 0"},
	},
	"TestPostponeConditions": {
		{"r9-no-horizon", "core/lease/promise.go", "min(until, wall.Earliest+int64(horizon))", "until"},
		{"r9-horizon-from-latest", "core/lease/promise.go", "wall.Earliest+int64(horizon)", "wall.Latest+int64(horizon)"},
		{"r9-wait-from-latest", "core/lease/intent.go", "visibleAt - wall.Earliest", "visibleAt - wall.Latest"},
		{"r9-postponed-before-roster-entry", "core/lease/promise.go", ".Process == process", ".Process != 0"},
		{"r9-roster-entry-not-promised", "core/lease/promise.go", "c.GetMembership(p.index)", "c.GetCommittedMembership()"},
		{"r9-postponed-in-earlier-epoch", "core/lease/promise.go", " && c.IsCopyInEpoch()", ""},
	},
	"TestPromisesAfterRestart": {
		{"r9-earlier-process-ignored", "core/lease/promise.go", "Schedule{MaxWait: horizon}", "Schedule{}"},
		{"r9-postponement-shortens-restart-wait", "core/lease/promise.go", "if previous == 0 {", "if false {"},
	},
	"TestPromisePasses": {
		{"r9-passed-by-latest", "core/lease/promise.go", "s.VisibleAt-wall.Earliest", "s.VisibleAt-wall.Latest"},
		{"r9-no-drift-margin", "core/lease/promise.go", "clock.AddDriftMargin(s.MaxWait)", "s.MaxWait"},
		{"r9-suspend-ends-wait", "core/lease/promise.go", "now.GetMinAge(seenAt)", "now.Elapsed.Sub(seenAt)"},
		{"r9-wait-without-time-ignored", "core/lease/promise.go", "s.VisibleAt != 0 && ", ""},
	},
	"TestShowableIndex": {
		{"r9-shown-on-minority", "core/lease/promise_table.go", "indexes[len(voters)/2]", "indexes[min(len(voters)/2+1, len(voters)-1)]"},
		{"r9-voters-of-unreleased-change", "core/lease/promise_table.go", "c.GetMembership(releasedIndex).Voters", "c.GetCommittedMembership().Voters"},
		{"r9-shown-by-unreleased-change", "core/lease/promise_table.go", "findLastVoterChange(c, releasedIndex)", "findLastVoterChange(c, c.Log.GetLastIndex())"},
		{"r9-former-voters-needed", "core/lease/promise_table.go", "findLastVoterChange(c, releasedIndex)", "0"},
		{"r9-passed-promise-survives-rollback", "core/lease/promise_table.go", "v.passedIndex = min(v.passedIndex, index)", ""},
		{"r9-pending-promise-survives-rollback", "core/lease/promise_table.go", "return p.Index > index", "return false"},
	},
	"TestReadSkipsPostponedWrites": {
		{"r9-unscheduled-entry-skipped", "core/lease/promise_table.go", "when.VisibleAt != 0 && ", ""},
		{"r9-promised-entry-skipped", "core/lease/promise_table.go", "promise.Index < index", "promise.Index <= index"},
		{"r9-skip-by-earliest", "core/lease/promise_table.go", "!promise.MayBeVisible(now)", "!promise.IsPast(now)"},
		{"r9-skip-on-half", "core/lease/promise_table.go", "rangelog.GetMajority(len(voters)))", "(len(voters)+1)/2)"},
		{"r9-pairs-merged", "core/lease/promise_table.go", " && rest[0].Index <= index;", ";"},
		{"r9-skip-during-committed-change", "core/lease/promise_table.go", "findLastVoterChange(c, c.Log.GetLastIndex()) != 0", "false"},
		{"r9-skip-during-announced-change", "core/lease/promise_table.go", "pending.Restriction.Voters != nil", "pending == nil"},
		{"r9-majority-survives-snapshot", "core/lease/promise_table.go", "t.Postponement, t.isChanged = Postponement{}, true", ""},
		{"r9-skip-ends-search", "core/lease/view.go", "v.Intents.SearchBackward(mayBlock) {", "v.Intents.SearchBackward(mayBlock) {\nif v.IsPostponed(pending.Index, pending.Schedule, now) {\nreturn storage.Position{}\n}\n}\nfor pending := range v.Intents.SearchBackward(mayBlock) {"},
		{"r9-reader-shows-without-promises", "core/lease/view.go", "!v.IsShowable(next) || ", ""},
	},
	"TestWaitingReadIsRepeatedOnlyWithLease": {
		{"r9-repeat-without-lease", "engine/replica/lease_postpone.go", "!r.hasCurrentLease() || ", ""},
		{"r9-repeat-extends-wait", "engine/replica/lease_postpone.go", "target.IsBefore(op.target)", "target != op.target"},
	},
	"TestPromisesBelongToOneEpoch": {
		{"r9-promises-survive-epoch", "engine/replica/recovery_epoch.go", "r.promises = lease.PromiseTable{}", "_ = lease.PromiseTable{}"},
		{"r9-promise-above-released-index", "engine/replica/replica.go", "r.promises.GetReleasedIndex()", "0"},
		{"r9-promises-survive-new-stream", "engine/replica/recovery_position_report.go", "r.promises.ForgetPromisesAfter(lastIndex)", ""},
	},
	"TestGrantCountsOnlyAfterItsRecords": {
		{"r4-grant-before-view", "core/lease/stream.go", "steps.PublishViews()", "defer steps.PublishViews()"},
		{"r1-reply-of-earlier-stream", "core/lease/stream.go", "reply.Token != s.token", "false"},
		{"r1-grant-after-malformed-record", "core/lease/stream.go", "s.isBroken = true", ""},
		{"r1-grant-of-future-request", "core/lease/stream.go", "max(reply.EchoAt, reply.GrantAt)", "reply.EchoAt"},
	},
	"TestReplyPublishesItsIntents": {
		{"r4-views-not-published", "engine/replica/lease_holder_stream.go", "PublishViews: e.publishChanges", "PublishViews: func() {}"},
	},
	"TestPruningNeverRaisesGrantAge": {
		{"r3-grantee-with-stream-pruned", "core/lease/grantor.go", "known.streamCount == 0 && ", ""},
		{"r3-recent-grantee-pruned", "core/lease/grantor.go", "now.GetMinAge(known.lastGrantAt) >= g.maxAge && ", ""},
	},
	"TestLoadLeasedView": {
		{"r4-lease-of-earlier-view", "core/lease/view.go", "v.Lease != group", "false"},
	},
	"TestRelayWithoutLeaseForwardsNoCommittedEntry": {
		{"r8-relay-without-lease", "engine/replica/feed_relay.go", "!r.lease.IsValid(r.engine.clock.now)", "false"},
	},
	"TestFeedEntryExtendsOnlyTheLogOfItsPredecessor": {
		{"r8-feed-ignores-preceding-term", "engine/replica/feed_follower.go", "Term: precedingTerm,", "Term: last.Term,"},
	},
	"TestRaftMessageNeedsASubscriptionOfTheSameEpoch": {
		{"r8-divergent-voter-takes-part", "engine/replica/recovery_conflict.go", "if len(r.epochs.ancestry) == 0 {", "if true {"},
	},
	"TestHolderIgnoresTheCoverOfADivergentEpoch": {
		{"r8-cover-without-ballot", "engine/replica/lease_cover.go", ", Ballot: r.epochs.ancestry.GetBallot()", ""},
	},
	"TestEntryAtTheRaftBaseNeedsNoPromise": {
		{"r9-raft-base-needs-promises", "engine/replica/replica.go", "return r.voter.log.Base", "return storage.Position{}"},
	},
	"TestAdvanceVisibility": {
		{"r9-raft-base-of-another-history", "core/lease/visibility.go", " || !c.Log.HasPosition(raftBase)", ""},
		{"r9-shown-beyond-raft-base", "core/lease/visibility.go", "next.Index > raftBase.Index || ", ""},
		{"r4-unreleased-entry-stored", "core/lease/visibility.go", "min(c.ReleasedIndex, ", "min("},
	},
	"TestFeedStartsOnlyAfterHolderKnowsTheEpoch": {
		{"r8-feed-before-epoch-is-known", "engine/replica/lease_voter_stream.go", "lineage.GetEpoch(holder.report.Term) == r.state.Epoch", "lineage.GetEpoch(holder.report.Term) <= r.state.Epoch"},
	},
}
