package backup

import (
	"strconv"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const writtenCause = "written after the restore began"

// restoreOperation implements bulk.Operation.
type restoreOperation struct {
	job    *RestoreJob
	record changestream.Record
	action Action
	fenceIndexes
}

// prepareAttempt returns false if the operation has ended instead.
func (o *restoreOperation) prepareAttempt() bool {
	indexes, isDeleted, err := o.job.fence.checkKey(o.record.Key)
	if o.fenceIndexes = indexes; err != nil {
		o.job.cancel(err)
	} else if isDeleted {
		o.job.addOutcome(KeyOutcome{ActionSkip, o.record, "deleted after the restore began"})
	}
	return err == nil && !isDeleted
}

// predictOutcome ends the operation without a write. The fence must follow all writes.
func (o *restoreOperation) predictOutcome() error {
	if !o.prepareAttempt() {
		return nil
	}
	isWritten, err := o.job.fence.writtenKeys.HasKey(o.record.Key)
	if isWritten {
		o.job.addOutcome(KeyOutcome{ActionSkip, o.record, writtenCause})
	} else if err == nil {
		o.job.addOutcome(KeyOutcome{Action: o.action, Record: o.record})
	}
	return err
}

func (o *restoreOperation) AppendCommand(buffer []byte, _ bool) []byte {
	name, argumentCount := "SETIFUNCHANGED", 5
	if o.record.IsHash() {
		name = "HSETIFUNCHANGED"
	}
	if o.record.Exists {
		argumentCount++
	}
	buffer = protocol.AppendBulk(protocol.AppendHeader(buffer, protocol.KindArray, argumentCount), name)
	buffer = protocol.AppendBulk(buffer, o.record.Key)
	index := strconv.FormatUint(o.existingIndex, 10)
	// The index names the keyspace whose log it counts. No keyspace can be created until the leaders check that.
	if o.job.Cluster.SupportsKeyspaceFence() {
		index += "@" + o.job.coverage.GetName()
	}
	buffer = protocol.AppendBulk(buffer, index)
	for _, number := range []uint64{o.absentIndex, uint64(o.record.ExpiresAt)} {
		buffer = protocol.AppendBulk(buffer, strconv.FormatUint(number, 10))
	}
	if o.record.Exists {
		buffer = protocol.AppendBulk(buffer, o.record.Value)
	}
	return buffer
}

func (o *restoreOperation) HandleReply(reply *protocol.Reply, _ bool) (isFinished bool) {
	switch {
	case reply.Kind != protocol.KindInteger:
		o.job.addOutcome(KeyOutcome{ActionReject, o.record, string(reply.Data)})
	case reply.Integer == command.UnchangedMaybeDeleted:
		return !o.prepareAttempt()
	case reply.Integer == command.UnchangedOverwritten:
		o.job.addOutcome(KeyOutcome{ActionSkip, o.record, writtenCause})
	default:
		o.job.addOutcome(KeyOutcome{Action: o.action, Record: o.record})
	}
	return true
}
