package resp

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/script"
	"github.com/leasekv/leasekv/internal/storage"
)

// maxPooledKeyCount bounds the keys of a command that is read without allocating.
const maxPooledKeyCount = 64

// readSampleInterval is the number of a connection's local reads for each that is timed. It is prime, so that the
// sample does not follow a pattern of the client's pipeline.
const readSampleInterval = 127

// readLocally answers a read if that needs no waiting, or makes it the delayedRead. It does not allocate for a few keys.
// compiled is nil except for a script command.
func (c *connection) readLocally(spec *command.Spec, compiled *script.Script, arguments [][]byte) (isServed bool) {
	keys := spec.GetReadKeys(arguments)
	if len(keys) > command.MaxKeyCount || c.pipeline.hasUnfinishedRequest(keys) {
		return false
	}
	var startedAt time.Time
	if c.server.options.RecordLocalRead != nil && (c.pipeline.localReadCount.Load()+uint64(c.id))%readSampleInterval == 0 && !c.hasDelayedRead() {
		startedAt = time.Now()
	}
	records := slices.Grow(c.records[:0], len(keys))[:len(keys)]
	c.values = c.values[:0]
	var now clock.Interval
	// Each run of keys in one slot is read atomically, and so is a command on one slot.
	for start, slot := 0, c.prefetcher.getSlot(0, keys[0]); start < len(keys); {
		end, nextSlot := start+1, slot
		for ; end < len(keys); end++ {
			if nextSlot = c.prefetcher.getSlot(end, keys[end]); nextSlot != slot {
				break
			}
		}
		if compiled != nil && end < len(keys) {
			return false
		}
		var err error
		if now, isServed, err = c.readRecords(slot, keys[start:end], records[start:end], keys); err != nil {
			c.replyWithError(arguments[0], err, false)
			return true
		} else if !isServed {
			return !c.refusesWaitingReads && c.delayRead(delayedRead{spec: spec, compiled: compiled, arguments: arguments}, slot, keys[start:end])
		}
		start, slot = end, nextSlot
	}
	if spec.MayRepeatLargeValue(arguments, records) {
		return false
	}
	if compiled == nil {
		c.output = spec.AppendReadReply(c.output, c.protocol, arguments, records, now)
	} else if c.output, isServed = spec.AppendShortScriptReply(c.output, c.protocol, compiled, arguments, records, now); !isServed {
		return false
	}
	c.pipeline.localReadCount.Add(1)
	if !startedAt.IsZero() {
		c.recordLocalRead(spec, keys, time.Since(startedAt))
	}
	return true
}

// handleClientNoWait makes the connection refuse the reads that readLocally or evaluateLocally does not answer, so that none delays the replies behind it.
func (c *connection) handleClientNoWait(arguments [][]byte) error {
	mode := command.NormalizeOption(arguments[2])
	if mode != "ON" && mode != "OFF" {
		return fmt.Errorf("ERR mode is '%.128s', expected ON or OFF", arguments[2])
	}
	c.refusesWaitingReads = mode == "ON"
	return c.acknowledgeCommand(arguments)
}

func (c *connection) recordLocalRead(spec *command.Spec, keys [][]byte, duration time.Duration) {
	if c.server.options.RecordLocalRead(duration, readSampleInterval); duration >= c.server.options.SlowReadThreshold {
		c.pipeline.recordSlowCommand(duration, func() (string, string, [][]byte) { return spec.Name, "the disk or the CPU", keys })
	}
}

// evaluateLocally returns the reply to request if that is a read which needs no waiting, and otherwise nil.
func (c *connection) evaluateLocally(request *command.Request) []byte {
	if !request.IsReadOnly || c.pipeline.hasUnfinishedRequest(request.Keys) {
		return nil
	}
	records := slices.Grow(c.records[:0], len(request.Keys))[:len(request.Keys)]
	c.values = c.values[:0]
	defer c.finishRead()
	now, isServed, _ := c.readRecords(request.Slot, request.Keys, records, request.Keys) // After a timeout the pipeline answers at once.
	if !isServed || request.WatchesExpiredKey(records) || request.MayRepeatLargeValue(records) {
		return nil
	}
	request.Scripts = &c.server.scripts.Cache
	reply := request.EvaluateShortRead(records, now)
	if reply != nil {
		c.pipeline.localReadCount.Add(1)
	}
	return reply
}

// readRecords is Backend.ReadLocal into c.values. It waits for the disk until the current command's deadline.
// It may acquire a permit for commandKeys, which include keys. The caller releases that.
func (c *connection) readRecords(slot topology.Slot, keys [][]byte, records []storage.Record, commandKeys [][]byte) (now clock.Interval, isServed bool, _ error) {
	now, isServed, needsDisk := c.pipeline.readCached(slot, keys, records, &c.values)
	if !needsDisk || c.refusesWaitingReads {
		return now, isServed, nil
	}
	c.socket.LeaveLoop()
	deadline := c.computeDeadline(false).answerAt
	if c.permitSize == 0 && c.server.getPermitSize(keys) > 0 {
		size := max(c.server.getPermitSize(commandKeys), minLargeReadSize)
		if err := c.server.acquirePermit(deadline, size); err != nil {
			return now, false, err
		}
		c.permitSize = size
	}
	return c.server.diskReader.readBefore(deadline, slot, keys, records, &c.values)
}
