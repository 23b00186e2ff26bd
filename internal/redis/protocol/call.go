package protocol

import (
	"strings"
	"time"
)

// CLIENT CALL gives a transaction a deduplication record (docs/redis.md). Nodes and the Go client share these parts of it.

const (
	// MaxCallDuration bounds the time from the start of a call's first attempt to the deadline of its last.
	MaxCallDuration = time.Minute

	// ReplyNotRetained answers the resend of a call whose record has no room for its reply.
	ReplyNotRetained = "-UNCERTAIN the call has taken effect, but its reply was too large to retain\r\n"
	// ReplySessionReused refuses a call whose session has recorded another call with the same or a higher sequence.
	ReplySessionReused = "-ERR the session of CLIENT CALL has recorded another call with the same or a higher sequence\r\n"
	// ReplyNeedsVersion10 refuses a call in a cluster of an earlier version.
	ReplyNeedsVersion10 = "-ERR the command needs cluster version 10; run leasekv upgrade finish\r\n"
	// ReplyNoSpaceForRecord refuses a call that would succeed without the new record of its session.
	ReplyNoSpaceForRecord = "-OOM the voters have no index memory for another deduplication record\r\n"
	// OtherKeyspaceFormat is that of the refusal of a call that names another keyspace than its keys have.
	OtherKeyspaceFormat = "-ERR the keys of CLIENT CALL are in keyspace %d\r\n"
)

// Before cluster version 10, the Go client puts a call under ONCE. Such an automatic ID key is a key of its command,
// AutomaticIDKeyMarker, and AutomaticIDKeySuffixLength further bytes.
const (
	AutomaticIDKeyMarker       = ":leasekv-once:"
	AutomaticIDKeySuffixLength = 24
)

// IsAutomaticIDKey reports whether key has the form of an automatic ID key.
func IsAutomaticIDKey(key string) bool {
	return strings.HasSuffix(key[:max(len(key)-AutomaticIDKeySuffixLength, 0)], AutomaticIDKeyMarker)
}
