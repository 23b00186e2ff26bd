package proxy

import (
	"slices"
	"sync"
	"sync/atomic"
)

const maxIdentityCount = 16

// identityList has the credentials that nodes have accepted, latest first. Health checks use them, because the proxy has
// no user of its own. Its methods are safe for concurrent use.
type identityList struct {
	// hasRejection makes the next answered command add its identity again, which a node may know by now.
	hasRejection atomic.Bool

	mutex   sync.Mutex
	entries []acceptedIdentity
}

type acceptedIdentity struct {
	identity
	// rejectingNodes are not asked again, since each failed login is an audit record.
	rejectingNodes []*node
}

func (l *identityList) addIdentity(accepted identity) {
	accepted.protocol, accepted.priority = 2, ""
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasRejection.Store(false)
	l.entries = slices.DeleteFunc(l.entries, func(entry acceptedIdentity) bool { return entry.identity == accepted })
	l.entries = slices.Insert(l.entries[:min(len(l.entries), maxIdentityCount-1)], 0, acceptedIdentity{identity: accepted})
}

// selectIdentity returns the latest that n has not rejected, or else one without credentials.
func (l *identityList) selectIdentity(n *node) identity {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range l.entries {
		if !slices.Contains(entry.rejectingNodes, n) {
			return entry.identity
		}
	}
	return identity{protocol: 2}
}

func (l *identityList) recordRejection(n *node, rejected identity) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasRejection.Store(true)
	for index := range l.entries {
		if entry := &l.entries[index]; entry.identity == rejected && !slices.Contains(entry.rejectingNodes, n) {
			entry.rejectingNodes = append(entry.rejectingNodes, n)
		}
	}
}
