//go:build long

package sim

// mutation replaces oldText, which occurs once in a file under internal/, with newText.
type mutation struct{ name, file, oldText, newText string }

// mutations break one rule each. TestMutations requires that a scenario or a seed detects each of them.
var mutations = []mutation{
	{"r1-no-base", "replica/lease.go", "if l.base > committed.Index {", "if false {"},
	{"r1-no-intents-at-cover", "replica/cover.go", "range v.log.getEntriesAfter(base) {", "range v.log.entries[:0] {"},
	{"r1-base-above-released", "replica/cover.go", "base := max(r.releasedIndex, v.log.base.Index)", "base := max(r.releasedIndex, v.log.hardState.Commit)"},
	{"r1-no-intent-for-replaced-entry", "replica/voter.go", "v.announceEntry(next)",
		"if !slices.ContainsFunc(v.replica.intents, func(known intent) bool { return known.Index == next.Index }) {\nv.announceEntry(next)\n}"},
	{"r1-stream-gap-ignored", "replica/holder_stream.go", "reader.ReadUvarint() != s.receiveSequence {", "reader.ReadUvarint() == 0 {"},
	{"r1-cover-survives-new-stream", "replica/placement.go", "if l.isCovering {\n", "if false {\n"},
	{"r1-intent-without-cover", "replica/intent.go", "l == nil || !l.isCovering {", "l == nil {"},

	{"r2-grant-from-receipt", "replica/holder_stream.go", "p.grantAt = grantAt", "p.grantAt = e.now"},
	{"r2-minority-of-grants", "replica/lease.go", "quorum{requiredCount: getMajority(len(voters))}", "quorum{requiredCount: max(len(voters)/2, 1)}"},
	{"r2-no-incarnation", "replica/lease.go", "self.process == r.engine.processID {", "self.process != 0 {"},
	{"r2-no-removal-suspension", "replica/lease.go", "case restriction == nil:", "case restriction == nil, restriction.voters == nil && restriction.grantDuration == 0:"},
	{"r2-no-shortening", "replica/lease.go", "case restriction == nil:", "case restriction == nil, restriction.grantDuration != 0:"},
	{"r2-no-voter-set-restriction", "replica/lease.go", "case restriction == nil:", "case restriction == nil, restriction.voters != nil:"},
	{"r2-intent-resolved-by-any-term", "replica/intent.go", "position.Term < committed.Term", "position.Term != committed.Term"},

	{"r3-release-at-commit", "replica/release.go", "if limit = v.findAccountedIndex(preceding, limit); limit", "if limit"},
	{"r3-no-drift-margin", "replica/release.go", "lease.AddDriftMargin(holder.grantDuration)", "lease.AddDriftMargin(0) + holder.grantDuration"},
	{"r3-age-above-uptime", "replica/grant.go", "lastGrantAt: e.startedAt,", "lastGrantAt: e.startedAt.Add(-e.timing.Period),"},
	{"r3-grant-not-recorded", "replica/grant.go", "s.grantAt, s.grantee.lastGrantAt = s.echoAt, e.now", "if s.grantAt == 0 {\ns.grantee.lastGrantAt = e.now\n}\ns.grantAt = s.echoAt"},
	{"r3-withheld-grant-sent", "replica/holder_stream.go", "grantAt := echoAt.Add(-readDuration(reader))", "grantAt := echoAt.Add(0 * readDuration(reader))"},
	{"r3-expiry-by-one-voter", "replica/release.go", "index := v.findMajorityIndex(voters, r.log.getLast().Term,", "index := v.findMajorityIndex([]topology.NodeID{r.engine.self.id}, r.log.getLast().Term,"},
	{"r3-durable-acks-across-terms", "replica/release.go", "slot >= 0 && ack.Term == term &&", "slot >= 0 &&"},
	{"r3-holder-acks-across-terms", "replica/release.go", "if position.Term == committed.Term || r.log.hasPosition(position) {", "if committed.Term != 0 {"},
	{"r3-ack-of-another-process", "replica/release.go", "subscription == nil || subscription.stream.grantee.process != holder.process", "subscription == nil"},
	{"r3-ack-before-durability", "replica/voter.go", "appended = last\n", "v.broadcastDurableAck(last)\n"},

	{"r4-no-lease-check", "replica/view.go", "if !group.isValid(reading.Elapsed) {", "if group == nil {"},
	{"r4-intents-ignored", "replica/view.go", "index := len(v.intents) - 1; index >= 0", "index := -1; index >= 0"},
	{"r4-last-intent-only", "replica/view.go", "index := len(v.intents) - 1; index >= 0", "index := len(v.intents) - 1; index >= max(len(v.intents)-1, 0)"},
	{"r4-read-unreleased", "replica/view.go", "next.Index > v.releasedIndex || !next.isPast(now)", "!next.isPast(now)"},
	{"r4-wait-by-earliest", "replica/entry.go", "s.visibleAt <= now.Latest ||", "s.visibleAt <= now.Earliest ||"},
	{"r4-visible-by-latest", "replica/entry.go", "return s.visibleAt <= now.Earliest }", "return s.visibleAt <= now.Latest }"},
	{"r4-visibility-not-a-prefix", "replica/view.go", "!next.isPast(now) {\n\t\t\tbreak\n\t\t}\n\t\tindex++", "!next.isPast(now) {\ncontinue\n}\nindex = next.Index"},
	{"r4-store-ahead-of-view", "replica/view.go", "if records[index].Version > visibleIndex {", "if false {"},
	{"r4-generation-not-checked", "replica/view.go", "return r.view.Load().generation == v.generation", "return true"},
	{"r4-confirmed-by-old-replies", "replica/read.go", "confirmedAt > op.arrivedAt &&", "confirmedAt > 0 &&"},
	{"r4-max-wait-too-short", "replica/schedule.go", "time.Duration(visibleAt-e.wall.Earliest)", "time.Duration(visibleAt-e.wall.Latest)"},

	{"r5-answer-before-visible", "replica/write.go", "r.addWaiter(op)", "op.finish(op.reply, answeredRemotely)"},
	{"r5-evaluate-committed", "replica/proposal.go", "findRecord(v.log.getEntriesAfter(p.loadedIndex), key, hash)", "findRecord(v.log.getEntriesAfter(p.loadedIndex)[:max(v.log.hardState.Commit, p.loadedIndex)-p.loadedIndex], key, hash)"},
	{"r5-no-deduplication", "replica/proposal.go", "p.sequence <= progress.accepted || p.previous", "p.previous"},
	{"r5-deduplication-within-term", "replica/leader.go", "progress.accepted, progress.ordered = logged.request.sequence, logged.request.sequence", "progress.ordered = logged.request.sequence"},
	{"r5-no-horizon", "replica/proposal.go", "p.afterIndex < v.leader.horizonIndex || ", ""},
	{"r5-resend-after-snapshot", "replica/write.go", "func (r *replica) abandonWrites() {", "func (r *replica) abandonWrites() {}\nfunc (r *replica) _() {"},
	{"r5-refusal-of-resent-write", "replica/write.go", "index >= 0 && !r.writes[index].isResent", "index >= 0"},
	{"r5-write-overtakes-forward", "replica/forward.go", "append(r.forwardedWrites, op), target", "append(r.forwardedWrites[:0], op), target"},
	{"r5-read-of-expired-key", "replica/view.go", "record.ExpiresAt != 0 &&", "false &&"},
	{"r5-expiry-by-latest", "command/expiry.go", "expiresAt <= e.now.Earliest/", "expiresAt <= e.now.Latest/"},
	{"r5-write-overtakes-relay-restart", "replica/order.go", "return p.firstForward.sequence <= oldestPredecessor", "return true"},

	{"r6-no-vote-after-recovery", "replica/recovery.go", "Vote: own.from, ", ""},
	{"r6-no-recovery", "replica/voter.go", "if !stored.IsRecovering &&", "if"},
	{"r6-no-candidacy-limit", "replica/raft_message.go", "if e.now.Sub(v.candidacyStartedAt) > e.timing.GetMaxCandidacy() {", "if e.now < 0 {"},
	{"r6-no-wait-for-candidacy", "replica/recovery.go", "return e.reading.GetMinAge(since) > lease.AddDriftMargin(e.timing.GetMaxCandidacy())", "return lease.AddDriftMargin(0) > 0"},
	{"r6-no-recovery-leader", "replica/recovery.go", "!hasMajority || !hasLeader", "!hasMajority || !hasLeader && false"},
	{"r6-no-recovery-majority", "replica/recovery.go", "recoveredCount >= getMajority(len(voters))", "recoveredCount >= 1"},
	{"r6-log-not-copied", "replica/recovery.go", "range highest.entries {", "range highest.entries[:0] {"},
	{"r6-cover-while-recovering", "replica/voter_stream.go", "if r.isVoting() {\n\t\t\tr.voter.coverSubscriber(s)", "if r.voter != nil {\nr.voter.coverSubscriber(s)"},

	{"epoch-ignored-after-decision", "replica/epoch.go", "v.recovery.isDecided || !v.recovery.isDeclared", "!v.recovery.isDeclared"},
	{"epoch-missed-and-not-declarable", "replica/epoch.go", "v.log.base.Index != 0 {", "v.log.base.Index != 0 && getEpoch(v.getTerm()) == r.epoch {"},
	{"epoch-of-holder-ignored", "replica/voter_stream.go", "r.observeEpoch(epoch)", "_ = epoch"},
	{"epoch-conflict-ignored", "replica/epoch.go", "|| message.GetTerm() < v.getTerm() {", "|| true {"},
	{"epoch-led-with-lost-keys", "replica/candidate.go", "if v.isCopyAheadOfLog() {", "if false {"},
	{"epoch-cover-with-lost-base", "replica/cover.go", "if !r.isVerified() {", "if false {"},

	{"r7-raft-snapshot-before-keys", "replica/raft_message.go", " || !r.hasDurableIndex(index)", ""},
	{"r7-added-voter-not-told", "replica/placement.go", "flags |= isRequiredFlag", ""},
	{"r7-log-removed-before-checkpoint", "replica/placement.go", "index := r.durableIndex; index <=", "index := r.visible.Index; index <="},
	{"r7-discarded-intents-not-required", "replica/intent.go", "r.required, r.intents = getLaterPosition(r.required, r.acknowledged), nil", "r.intents = nil"},
	{"r7-discarded-state-not-required", "replica/replica.go", "r.required = getLaterPosition(r.required, r.log.getLast())", ""},
	{"r7-snapshot-at-commit", "replica/snapshot.go", "position: r.visible,", "position: r.log.getLast(),"},
	{"r7-delta-without-deletions", "replica/snapshot.go", "t.cursor.GetTombstoneFloor() > t.afterIndex {", "false {"},
	{"r7-full-snapshot-not-cleared", "replica/replica.go", "r.engine.queueUpdate(storage.Update{Range: r.id, Clear: true})", ""},
	{"r7-interrupted-delta-counts-as-exact", "replica/install.go", "r.exactFrom = max(received.exactFrom, position.Index)", ""},
	{"r7-chunk-gap-ignored", "replica/install.go", "reader.ReadUvarint() != s.snapshotSequence {", "reader.ReadUvarint() == 0 {"},
	{"r7-divergence-not-repaired", "replica/digest.go", "if other != own {", "if other != own && false {"},

	{"failed-transfer-repeated-at-once", "replica/leader.go", "&& canRetry &&", "&& (canRetry || true) &&"},
}
