package backup

import (
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/changestream"
)

// addOmittedKeyspaces records the keyspaces that were created since the backup began. None is ever removed.
func (m *manifest) addOmittedKeyspaces(current changestream.Coverage) {
	if len(current.Omitted) > len(m.Omitted) {
		m.Coverage = current
	}
}

// restoreScope is the set of keys that both a backup at one time and the target keyspace cover.
//
// The manifest does not say when an omitted keyspace was created, but the records do: a creation needs a prefix without keys.
// So a backup that has a key of such a keyspace at a time has all of them, and one that has none says nothing of them.
type restoreScope struct {
	source, target changestream.Coverage
	// fillsOnly is set if the target keyspace was created in the backup's own cluster, whose later keys the backup cannot know.
	fillsOnly bool
	// omissions is indexed like source.Omitted.
	omissions []omission
}

// omission is what a restore has found of a keyspace that the backup omits, at least at its latest time.
type omission struct {
	hasSavedKey bool
	// liveKey is one of its keys in the cluster, or nil.
	liveKey       []byte
	deletionCount int64
}

// createScope refuses a restore that would do nothing, or would copy regional keys to every site unasked.
func (j *RestoreJob) createScope(m *manifest) (*restoreScope, error) {
	s := &restoreScope{source: m.Coverage, target: j.coverage}
	if m.GetRegionalName() == "" && s.target.GetRegionalName() != "" && m.ClusterID == j.Cluster.GetClusterID() {
		// An earlier release may have continued the backup without recording the omission.
		s.fillsOnly, s.source.Omitted = true, []changestream.KeyspaceName{s.target.Keyspace}
	}
	s.omissions = make([]omission, len(s.source.Omitted))
	switch {
	case m.GetRegionalName() != "" && !j.IsKeyspaceNamed:
		return nil, refusalError{fmt.Errorf("the backup is of keyspace %v; pass --keyspace with the keyspace that must receive its keys", m.Keyspace)}
	case !s.hasKey([]byte(s.source.Keyspace.Prefix)) && !s.hasKey([]byte(s.target.Keyspace.Prefix)):
		return nil, s.newDisjointError()
	default:
		return s, nil
	}
}

func (s *restoreScope) newDisjointError() error {
	return refusalError{fmt.Errorf("the backup is of keyspace %s, and has no key of keyspace %s to restore at that time", s.source.GetName(), s.target.GetName())}
}

// hasKey includes the keys of the omissions. It is safe for concurrent use.
func (s *restoreScope) hasKey(key []byte) bool {
	return changestream.Coverage{Keyspace: s.source.Keyspace}.HasKey(key) && s.target.HasKey(key)
}

// findOmission returns nil for a key that the backup covers at every time.
func (s *restoreScope) findOmission(key []byte) *omission {
	if index := s.source.FindOmitted(key); index >= 0 {
		return &s.omissions[index]
	}
	return nil
}

// isOmitted requires that every key was visited.
func (s *restoreScope) isOmitted(key []byte) bool {
	found := s.findOmission(key)
	return found != nil && !found.hasSavedKey
}

// listOmittedKeyspaces requires that every key was visited.
func (s *restoreScope) listOmittedKeyspaces() []changestream.KeyspaceName {
	var names []changestream.KeyspaceName
	for _, name := range s.source.Omitted {
		if prefix := []byte(name.Prefix); s.isOmitted(prefix) && s.hasKey(prefix) {
			names = append(names, name)
		}
	}
	return names
}

// checkCoverage fails if a keyspace has taken a prefix from the target since the job began.
func (j *RestoreJob) checkCoverage() error {
	omitted := j.Cluster.GetCoverage().Omitted
	if index := slices.IndexFunc(omitted, func(name changestream.KeyspaceName) bool {
		return name.Prefix != "" && j.coverage.HasKey([]byte(name.Prefix))
	}); index >= 0 {
		return fmt.Errorf("keyspace %v was created during the restore, and needs a run of its own", omitted[index])
	}
	return nil
}
