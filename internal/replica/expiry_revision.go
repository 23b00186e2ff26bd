package replica

import (
	"slices"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/command"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// RevisionForm selects a prototype of journal/bug-postponement-shortens-ttl.md, 6 or 7, or none if it is zero.
var RevisionForm int

// listUndecided returns the provisional entries of the Raft log that no revision has decided.
func (v *voter) listUndecided() []*rangelog.Entry {
	entries := rangelog.ApplyRevisions(v.log.GetEntriesAfter(max(v.log.Base.Index, v.replica.Visible.Index)))
	return slices.DeleteFunc(entries, func(next *rangelog.Entry) bool { return next.Input == nil })
}

// buildEvaluation returns nil if the outcome of p is final.
func (v *voter) buildEvaluation(p *proposal, batch []*rangelog.Entry, records []storage.Record, now clock.Interval, outcome command.Outcome) *rangelog.Evaluation {
	if RevisionForm == 0 || !v.replica.engine.cluster.HasClusterVersion(topology.ClusterVersion8) {
		return nil
	}
	hashes := rangelog.AppendKeyHashes(nil, p.request.Keys)
	isDependency := func(next *rangelog.Entry) bool { return next.Input != nil && next.Keys.HasAnyHash(hashes) }
	if !outcome.HasRelativeDeadline && !slices.ContainsFunc(append(v.listUndecided(), batch...), isDependency) {
		return nil
	}
	input := &rangelog.Evaluation{Payload: p.Payload, Time: now}
	for index, key := range p.request.Keys {
		input.Records = append(input.Records, storage.Write{Key: key, Record: records[index]})
	}
	return input
}

// proposeRevision decides the released provisional entries. Every holder with a lease has their intents by now, so no
// read that starts later misses them.
func (v *voter) proposeRevision() error {
	e := v.replica.engine
	if v.isRaftDirty {
		v.processReady()
	}
	undecided := v.listUndecided()
	if len(undecided) == 0 || undecided[0].Index > v.getReleasedIndex() || !v.canPropose() {
		return nil
	}
	var replacements []*rangelog.Entry
	for _, original := range undecided {
		input := rangelog.Evaluation{Payload: original.Input.Payload, Time: original.Input.Time, Records: slices.Clone(original.Input.Records)}
		if e.expiryTime.IsBounded() {
			input.Time.Latest = max(input.Time.Latest, e.expiryTime.Latest)
		}
		if len(replacements) == 0 && input.Time == original.Input.Time {
			continue
		}
		next, err := v.evaluateAgain(original, &input, replacements)
		if err != nil {
			return err
		}
		replacements = append(replacements, next)
	}
	v.proposeData(rangelog.EncodeRevision(v.getReleasedIndex(), replacements))
	return nil
}

func (v *voter) evaluateAgain(original *rangelog.Entry, input *rangelog.Evaluation, revised []*rangelog.Entry) (*rangelog.Entry, error) {
	request, err := command.DecodeWithUser(input.Payload)
	if err != nil {
		return nil, err
	}
	records, stamp := make([]storage.Record, len(input.Records)), original.Stamp
	for index := range input.Records {
		current := &input.Records[index]
		for _, earlier := range revised {
			for _, write := range slices.Concat(earlier.Input.Records, earlier.Writes) {
				if !request.IsBlind && string(write.Key) == string(current.Key) {
					current.Record = write.Record
				}
			}
		}
		records[index] = current.Record
		seal := rangelog.FindSeal(v.log.Entries, &current.Record)
		if deadline := current.ExpiresAt * int64(time.Millisecond); seal != nil && seal.Index < original.Index && deadline > input.Time.Earliest {
			input.Time.Earliest = deadline
			stamp = rangelog.Schedule{VisibleAt: max(deadline, original.GetTime()), MaxWait: clientTimeout}
		}
	}
	outcome := request.EvaluateEntry(records, input.Time, original.Index)
	outcome.HasRelativeDeadline = original.HasRelativeDeadline
	data := rangelog.EncodeCommand(original.Request, original.Schedule, outcome.Reply, outcome.Writes)
	data = rangelog.AppendStamp(data, stamp, original.IsStampInexact, request.User, outcome.DeadlineEffects)
	return rangelog.DecodeEntry(original.Position, rangelog.EncodeProvisional(input, data))
}

// applyRevision follows the commit of a RevisionEntry.
func (r *replica) applyRevision() {
	visibleCount := r.Visible.Index - r.Log.Base.Index
	r.Log.Entries = slices.Concat(r.Log.Entries[:visibleCount], rangelog.ApplyRevisions(r.Log.Entries[visibleCount:]))
	for _, op := range r.waiters {
		if op.needsEntry && op.target.Index > r.Visible.Index && r.Log.HasPosition(op.target) {
			op.reply = r.Log.GetEntry(op.target.Index).Reply
		}
	}
}
