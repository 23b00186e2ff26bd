package resp

import "time"

// MaxClosedInputAge is how long the input of a connection that its client has closed may stay unread before its writes
// are refused. The client may have timed out and written the keys elsewhere. Younger input runs, because a client such
// as nc closes its side at once, and still waits for the replies.
const MaxClosedInputAge = 500 * time.Millisecond

// expireAbandonedWrites precedes the submission of a write. It checks only the first since the connection was idle,
// because later input may be old through backpressure.
func (c *connection) expireAbandonedWrites() {
	if !c.isInputAgeChecked {
		c.isInputAgeChecked, c.isAbandoned = true, IsInputAbandoned(c.socket.descriptor)
	}
	if c.isAbandoned {
		c.pipeline.clientDeadline = 1
	}
}
