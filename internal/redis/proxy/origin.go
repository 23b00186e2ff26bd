package proxy

import (
	"github.com/leasekv/leasekv/internal/redis/writerule"
)

func (s *session) getOrigin() writerule.Origin {
	return writerule.NewOrigin(s.libraryName, s.name, s.clientDeadline != 0)
}

// relayOrigin precedes the sending of r. The node applies the rules, because it has the user's current attributes.
// The reply is ignored: a node that does not know the command has no attributes either.
func (l *link) relayOrigin(r request) {
	if !r.isWrite || l.identity.UserName == "" || r.origin == l.origin {
		return
	}
	l.origin = r.origin
	a := newInternalAttempt(r.origin.BuildCommand()...)
	a.isOriginRequest = true
	l.sendAttempt(a)
}
