package resp

import (
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// Only the client or its user selects bulk mode. It prolongs the deadline of writes, which is safe only if the client's
// timeout allows for it, and no traffic pattern shows that.

// ClientPriority is the argument of a connection's last CLIENT PRIORITY. If it is empty, the user decides the mode.
type ClientPriority string

// LowClientPriority selects bulk mode, HighClientPriority makes writes urgent, and NormalClientPriority ends either.
const (
	LowClientPriority    ClientPriority = "LOW"
	NormalClientPriority ClientPriority = "NORMAL"
	HighClientPriority   ClientPriority = "HIGH"
)

const (
	// bulkExtraTimeout is the Request.ExtraTimeout of bulk mode. Unlike a refusal, UNCERTAIN allows no second attempt.
	bulkExtraTimeout = protocol.BulkTimeoutFactor * protocol.AnswerTimeout / 2
	// These limit the waiting commands of a slot that share one transaction.
	maxCombinedCount = 1024
	maxCombinedSize  = 256 << 10

	bulkModeRemedy = "for a bulk load, send CLIENT PRIORITY LOW first, or log in as a user with the bulk attribute, such as loader"
)

var (
	replyLateWrite     = command.EncodeTryAgain("timeout before the write could start; " + bulkModeRemedy)
	replyLateBulkWrite = command.EncodeTryAgain("timeout before the write could start")
)

// EncodeLateWrite returns the refusal of a write that has used too much of its timeout to start. The result is immutable.
func EncodeLateWrite(isBulkMode bool) []byte {
	if isBulkMode {
		return replyLateBulkWrite
	}
	return replyLateWrite
}

// ParseClientPriority parses the argument of CLIENT PRIORITY.
func ParseClientPriority(argument []byte) (ClientPriority, error) {
	priority := ClientPriority(command.NormalizeOption(argument))
	if priority != LowClientPriority && priority != NormalClientPriority && priority != HighClientPriority {
		return "", fmt.Errorf("ERR priority is '%.128s', expected LOW, NORMAL or HIGH", argument)
	}
	return priority, nil
}

// handleClientPriority sets the priority, or without an argument replies with the effective one.
func (c *connection) handleClientPriority(arguments [][]byte) error {
	switch {
	case len(arguments) > 3:
		return command.NewArityError("client|priority")
	case len(arguments) == 3:
		priority, err := ParseClientPriority(arguments[2])
		if err != nil {
			return err
		}
		c.priority = priority
		return c.acknowledgeCommand(arguments)
	default:
		c.output = AppendPriority(c.output, c.isBulkMode(), c.priority == HighClientPriority)
		return nil
	}
}

// AppendPriority appends the reply to CLIENT PRIORITY without an argument.
func AppendPriority(buffer []byte, isBulkMode, isHigh bool) []byte {
	if isHigh {
		return command.AppendStatus(buffer, string(HighClientPriority))
	}
	if isBulkMode {
		return command.AppendStatus(buffer, string(LowClientPriority))
	}
	return command.AppendStatus(buffer, string(NormalClientPriority))
}

func (c *connection) isBulkMode() bool {
	return c.priority == LowClientPriority || c.priority == "" && c.user.HasAttribute(security.AttributeBulk)
}

// updateBulkMode precedes each submission. A change waits for the requests in progress, because the tasks of the two
// modes share their keys by different rules.
func (c *connection) updateBulkMode() {
	if p, isBulkMode := &c.pipeline, c.isBulkMode(); isBulkMode != p.isBulkMode {
		p.waitUntil(func() bool { return len(p.order.usages) == 0 })
		p.applyChange(func() { p.isBulkMode = isBulkMode })
		c.receivedAt = time.Time{}
	}
}

// addBulkRequest makes an exclusive write that waits answer a later command of its slot too, if it can.
func (t *task) addBulkRequest(request *command.Request, added *part) bool {
	if !t.isExclusive || !t.isWrite || !command.CanCombine(t.requests[0], request) || !request.FitsWorkLimit(len(t.requests)) ||
		len(t.requests) == maxCombinedCount || len(t.keys)+len(request.Keys) > command.MaxKeyCount || t.size+request.GetSize() > maxCombinedSize ||
		added.pending.deadline.clientDeadline < t.parts[len(t.parts)-1].pending.deadline.clientDeadline { // After a split, any part can be first.
		return false
	}
	t.appendRequest(request, added)
	return true
}

func (t *task) appendRequest(request *command.Request, added *part) {
	added.task, added.requestIndex = t, len(t.requests)
	t.requests, t.parts, t.size = append(t.requests, request), append(t.parts, added), t.size+request.GetSize()
}
