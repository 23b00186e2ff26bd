package routing

import (
	"slices"
	"sync"
	"sync/atomic"
)

const maxIdentityCount = 16

// identityList has the credentials that nodes have accepted, latest first. The probes of a Router without a
// user of its own use them. Its methods are safe for concurrent use.
type identityList struct {
	// hasRejection makes the next answered command add its identity again, which a node may know by now.
	hasRejection atomic.Bool

	mutex   sync.Mutex
	entries []acceptedIdentity
}

type acceptedIdentity struct {
	identity Identity
	// rejectingNodes are not asked again, since each failed login is an audit record.
	rejectingNodes []*Node
}

func (l *identityList) addIdentity(accepted Identity) {
	accepted = Identity{UserName: accepted.UserName, Password: accepted.Password}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasRejection.Store(false)
	l.entries = slices.DeleteFunc(l.entries, func(entry acceptedIdentity) bool { return entry.identity == accepted })
	l.entries = slices.Insert(l.entries[:min(len(l.entries), maxIdentityCount-1)], 0, acceptedIdentity{identity: accepted})
}

// selectIdentity returns the latest that n has not rejected, or else one without credentials.
func (l *identityList) selectIdentity(n *Node) Identity {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range l.entries {
		if !slices.Contains(entry.rejectingNodes, n) {
			return entry.identity
		}
	}
	return Identity{}
}

func (l *identityList) recordRejection(n *Node, rejected Identity) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasRejection.Store(true)
	for index := range l.entries {
		if entry := &l.entries[index]; entry.identity == rejected && !slices.Contains(entry.rejectingNodes, n) {
			entry.rejectingNodes = append(entry.rejectingNodes, n)
		}
	}
}

// RecordAcceptance follows a node's answer to a command of identity.
func (r *Router) RecordAcceptance(identity Identity) {
	if r.identities.hasRejection.Load() {
		r.identities.addIdentity(identity)
	}
}

func (r *Router) getProbeIdentity(n *Node) Identity {
	if r.options.GetProbeIdentity != nil {
		return r.options.GetProbeIdentity()
	}
	return r.identities.selectIdentity(n)
}
