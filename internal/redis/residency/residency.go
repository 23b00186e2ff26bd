// Package residency has the rules that keep a regional keyspace at its sites. Nodes, the Go client and the proxy share them.
package residency

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// The errors name no key, because they reach logs at other sites.

// ErrKeyspaceInCreation refuses a key of a topology.Reservation.
const ErrKeyspaceInCreation protocol.Error = "TRYAGAIN a keyspace is being created for the key's prefix"

// NewCrossKeyspaceError refuses a command or a transaction that has keys of both keyspaces.
func NewCrossKeyspaceError(cluster *topology.Cluster, first, second topology.KeyspaceID) error {
	return protocol.Error(fmt.Sprintf("CROSSSLOT the keys are in the keyspaces '%s' and '%s', expected one keyspace",
		cluster.GetKeyspace(first).GetName(), cluster.GetKeyspace(second).GetName()))
}

// Locator finds the one keyspace of several keys.
type Locator struct {
	Cluster *topology.Cluster
	// Keyspace is that of the first key, and global without keys.
	Keyspace topology.KeyspaceID
	hasKey   bool
	err      error
}

// AddKey does not allocate unless key is in a second keyspace.
func (l *Locator) AddKey(key []byte) {
	if l.Cluster.Reservation.HasKey(key) {
		l.err = ErrKeyspaceInCreation
	}
	if id := l.Cluster.LocateKeyspace(key); !l.hasKey {
		l.Keyspace, l.hasKey = id, true
	} else if id != l.Keyspace && l.err == nil {
		l.err = NewCrossKeyspaceError(l.Cluster, l.Keyspace, id)
	}
}

// CheckSite returns an error reply unless the added keys are in one keyspace, which site serves.
func (l *Locator) CheckSite(site string) error {
	if l.err != nil {
		return l.err
	}
	keyspace := l.Cluster.GetKeyspace(l.Keyspace)
	if keyspace.IsServedAt(site) {
		return nil
	}
	return protocol.Error(fmt.Sprintf("WRONGSITE keyspace '%s' is served only at %s, and this is site %s", keyspace.Name, strings.Join(keyspace.Sites, ", "), site))
}

// GetLiteralPrefix returns the bytes with which every match of a glob pattern starts.
func GetLiteralPrefix(pattern []byte) []byte {
	if end := bytes.IndexAny(pattern, `*?[\`); end >= 0 {
		return pattern[:end]
	}
	return pattern
}

// FindScanPrefix returns GetLiteralPrefix of the MATCH option in the arguments of SCAN or DBSIZE.
func FindScanPrefix(arguments [][]byte) (prefix []byte) {
	for index := 2; index+1 < len(arguments); index += 2 {
		if bytes.EqualFold(arguments[index], []byte("match")) {
			prefix = GetLiteralPrefix(arguments[index+1])
		}
	}
	return prefix
}

// ListScannedKeyspaces returns, in ascending order, the keyspaces that site serves and that can have keys with prefix.
func ListScannedKeyspaces(cluster *topology.Cluster, site string, prefix []byte) (ids []topology.KeyspaceID) {
	located := cluster.LocateKeyspace(prefix)
	for id := range cluster.CountKeyspaces() {
		keyspace := cluster.GetKeyspace(id)
		if keyspace.IsServedAt(site) && (id == located || keyspace != nil && strings.HasPrefix(keyspace.Prefix, string(prefix))) {
			ids = append(ids, id)
		}
	}
	return ids
}

// CheckRequest is Locator.CheckSite for keys.
func CheckRequest(cluster *topology.Cluster, site string, keys [][]byte) error {
	locator := Locator{Cluster: cluster}
	for _, key := range keys {
		locator.AddKey(key)
	}
	return locator.CheckSite(site)
}
