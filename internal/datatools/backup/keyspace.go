package backup

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/changestream"
)

// addOmittedKeyspaces records the keyspaces that were created since the backup began. None is ever removed.
func (m *manifest) addOmittedKeyspaces(current changestream.Coverage) {
	if len(current.Omitted) > len(m.Omitted) {
		m.Coverage = current
	}
}

// checkTargetKeyspace refuses a restore that would do nothing, or would copy regional keys to every site unasked.
func (j *RestoreJob) checkTargetKeyspace(m *manifest) error {
	switch target := j.Cluster.GetCoverage(); {
	case m.GetRegionalName() != "" && !j.IsKeyspaceNamed:
		return refusalError{fmt.Errorf("the backup is of keyspace %v; pass --keyspace with the keyspace that must receive its keys", m.Keyspace)}
	case !sharesKeys(m.Coverage, target):
		return refusalError{fmt.Errorf("the backup is of keyspace %s, and has no key of keyspace %s", m.GetName(), target.GetName())}
	case m.ClusterID == j.Cluster.GetClusterID() && m.GetName() != target.GetName() && j.Overwrites && j.Start == nil:
		// An earlier release may have continued the backup without recording the omission, so its lack of a key means nothing.
		return refusalError{fmt.Errorf("the backup began before keyspace %s existed, so it may only fill absent keys of that keyspace; omit --overwrite", target.GetName())}
	default:
		return nil
	}
}

func sharesKeys(left, right changestream.Coverage) bool {
	return left.HasKey([]byte(right.Keyspace.Prefix)) || right.HasKey([]byte(left.Keyspace.Prefix))
}
