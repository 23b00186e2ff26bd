package proxy

import (
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/writerule"
)

func (s *session) getOrigin() writerule.Origin {
	return writerule.NewOrigin(s.libraryName, s.name, s.clientDeadline != 0)
}

// needsOrigin includes a dry run, which the origin of a link's earlier session would otherwise decide.
func (r request) needsOrigin() bool { return r.isWrite || r.isDryRun }

// relayOrigin precedes the sending of r. The node applies the rules, because it has the user's current attributes.
// The reply is ignored: a node that does not know the command has no attributes either.
func (l *link) relayOrigin(r request) {
	if !r.needsOrigin() || !l.identity.hasCredentials || r.origin == l.origin {
		return
	}
	l.origin = r.origin
	payload := protocol.AppendCommand(nil, r.origin.BuildCommand()...)
	l.sendAttempt(&attempt{requests: []request{{}}, batch: &readBatch{payload: payload, isAnswered: true}, isOriginRequest: true})
}
