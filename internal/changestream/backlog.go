package changestream

// backlogState tracks the entries with which a follow request starts. The node sends proofs and refusals only after all of them,
// so until then a range without entries shows no progress although the node may serve it.
type backlogState struct {
	// hasEnded is set by the first proof or refusal, and stays set, so that later entries cannot hide an unserved range.
	hasEntries, hasEnded bool
}

func (b *backlogState) addProgress(progress Progress) {
	if isProof := progress.Index == 0; isProof {
		b.hasEnded = true
	} else {
		b.hasEntries = true
	}
}

func (b *backlogState) isInProgress() bool { return b.hasEntries && !b.hasEnded }

// isTimeoutSuspended reports whether the request's ranges wait for a finite transfer, which does not count toward UnavailableTimeout.
func (q *nodeRequest) isTimeoutSuspended() bool {
	return q.isSnapshot || q.backlog.isInProgress()
}
