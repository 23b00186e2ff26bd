package lease

import "github.com/leasekv/leasekv/internal/base/clock"

// Stream is one end of a lease stream (rule R1). Both ends number their messages. After a gap, or a restart of the
// voter, the holder opens a stream with a new token, on which no range is covered yet.
type Stream struct {
	Records []byte // Encoded, for the next message.

	token                         uint64
	sendSequence, receiveSequence uint64
	isBroken                      bool
}

func NewStream(token uint64) Stream { return Stream{token: token} }

func (s *Stream) GetToken() uint64 { return s.token }

// IsFirstMessage reports whether exactly one message has been accepted.
func (s *Stream) IsFirstMessage() bool { return s.receiveSequence == 1 }

// TakeMessage numbers the next message. records is valid until the next append to Records.
func (s *Stream) TakeMessage() (sequence uint64, records []byte) {
	s.sendSequence++
	records, s.Records = s.Records, s.Records[:0]
	return s.sendSequence, records
}

// acceptSequence reports false from the first gap on, since the lost message may have had intents.
func (s *Stream) acceptSequence(sequence uint64) bool {
	s.receiveSequence++
	s.isBroken = s.isBroken || sequence != s.receiveSequence
	return !s.isBroken
}

// Reply is the header of a voter's message. EchoAt and GrantAt are the holder's send times of requests.
type Reply struct {
	Token, Sequence uint64
	EchoAt, GrantAt clock.Instant
}

// ReplySteps are the effects of a reply outside this package. ReceiveReply determines their order.
type ReplySteps struct {
	// DetectPause calls DiscardGrants if the reply proves that the holder's clocks have stood still.
	DetectPause func()
	// ApplyRecords takes the covers, intents and promises, and reports whether all were well-formed.
	ApplyRecords func() bool
	// PublishViews replaces the view of each range that has changed.
	PublishViews func()
}

// ReplyResult is the result of ReceiveReply.
type ReplyResult uint8

const (
	// ReplyIgnored is for a reply of an earlier stream.
	ReplyIgnored ReplyResult = iota
	// StreamBroken means that the stream accepts no further reply, so the caller opens another.
	StreamBroken
	// ReplyAccepted means that the echo and the grant count.
	ReplyAccepted
)

// ReceiveReply implements rule R1 at the holder's end s of the stream of voter.
func (h *Holder) ReceiveReply(s *Stream, voter *ReplyTimes, reply Reply, now clock.Instant, steps ReplySteps) ReplyResult {
	if reply.Token != s.token {
		return ReplyIgnored
	}
	steps.DetectPause()
	if !s.acceptSequence(reply.Sequence) || !steps.ApplyRecords() || max(reply.EchoAt, reply.GrantAt) > now {
		s.isBroken = true
		return StreamBroken
	}
	// Readers must see the intents before the grant that follows them.
	steps.PublishViews()
	h.recordGrant(voter, reply.GrantAt, now)
	voter.echoAt = max(voter.echoAt, reply.EchoAt)
	return ReplyAccepted
}
