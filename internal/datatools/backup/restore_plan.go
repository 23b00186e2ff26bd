package backup

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/datatools/spill"
)

// restorePlan is the difference between a backup and a cluster: the selected records of state, and the deletions that
// scope does not omit.
type restorePlan struct {
	state                         *stateReader
	scope                         *restoreScope
	deletions                     *spill.Table
	deletionCount, unchangedCount int64
}

func (p *restorePlan) addKey(key []byte, found *keyState) error {
	deletionCount := &p.deletionCount
	if omitted := p.scope.findOmission(key); omitted != nil {
		deletionCount, omitted.hasSavedKey = &omitted.deletionCount, omitted.hasSavedKey || found.isInBackup()
		if found.isLive {
			omitted.liveKey = key
		}
	}
	switch {
	case found.isInBackup() && found.isLive && found.liveDigest == found.digest:
		p.unchangedCount++
	case found.isInBackup():
		p.state.selectRecord(found)
	case !p.scope.fillsOnly:
		*deletionCount++
		return p.deletions.AddEntry(key, nil)
	}
	return nil
}

// resolveOmissions follows the last addKey.
func (p *restorePlan) resolveOmissions(acceptsLiveKeys bool) error {
	if p.scope.isOmitted([]byte(p.scope.target.Keyspace.Prefix)) {
		return p.scope.newDisjointError()
	}
	for _, omitted := range p.scope.omissions {
		if !omitted.hasSavedKey {
			continue
		}
		if omitted.liveKey != nil && !acceptsLiveKeys && !p.scope.fillsOnly {
			return newLiveKeyError(omitted.liveKey)
		}
		p.deletionCount += omitted.deletionCount
	}
	return nil
}

func newLiveKeyError(key []byte) error {
	return refusalError{fmt.Errorf("the cluster has a matching key, %.200q; pass --overwrite to replace and delete keys, or --dry-run to list the changes", key)}
}
