package resp

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/audit"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	maxSlowLogLength     = 128
	defaultEntryCount    = 10
	maxSlowEntryKeyCount = 8
)

// slowEntry describes a slow command without its values. It is immutable.
type slowEntry struct {
	id                        int64
	finishedAt                time.Time
	duration                  time.Duration
	name, cause               string
	keys                      [][]byte
	clientAddress, clientName string
}

// slowLog holds the latest slow commands, oldest first.
type slowLog struct {
	limiter audit.Limiter
	mutex   sync.Mutex
	entries []*slowEntry
	nextID  int64
}

// recordSlowCommand calls describe only if the log takes the command.
func (p *pipeline) recordSlowCommand(duration time.Duration, describe func() (name, cause string, keys [][]byte)) {
	log, now := &p.server.slowLog, time.Now()
	if _, isAdmitted := log.limiter.AdmitRecord(now); !isAdmitted {
		return
	}
	name, cause, keys := describe()
	entry := &slowEntry{
		finishedAt: now, duration: duration, name: name, cause: cause,
		clientAddress: p.socket.RemoteAddr().String(), clientName: p.identity.Load().name,
	}
	for _, key := range keys[:min(len(keys), maxSlowEntryKeyCount)] {
		entry.keys = append(entry.keys, bytes.Clone(key))
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	entry.id, log.nextID = log.nextID, log.nextID+1
	log.entries = append(log.entries[max(0, len(log.entries)+1-maxSlowLogLength):], entry)
}

// recordIfSlow describes a finished command by the part that was answered last.
func (p *pipeline) recordIfSlow(pending *pendingReply) {
	last := pending.lastPart
	if last == nil {
		return
	}
	threshold := p.server.options.SlowWriteThreshold
	if last.request.IsReadOnly {
		threshold = p.server.options.SlowReadThreshold
	}
	if pending.duration < threshold {
		return
	}
	p.recordSlowCommand(pending.duration, func() (name, cause string, keys [][]byte) {
		if cause = pending.waitCause; protocol.IsErrorReply(last.reply) {
			code, _, _ := bytes.Cut(last.reply[1:], []byte(" ")) // The rest of an error may quote arguments.
			cause = fmt.Sprintf("%s; failed with %s", cause, code)
		}
		return last.request.GetName(), cause, last.request.Keys
	})
}

const localWaitCause = "a write in progress, or another node of this site"

// getWaitCause names the longest wait of a task that is answered duration after its command was read.
func (t *task) getWaitCause(duration time.Duration, isLocal bool) string {
	switch {
	case !t.isStarted || t.queuedTime > duration/2:
		return "earlier commands of its connection"
	case t.isLogged:
		return "the log, behind a write of its connection"
	case t.isWrite:
		return "admission, commit and release of the write"
	case isLocal:
		return localWaitCause
	default:
		return "another site, for lack of a lease or to expire a key"
	}
}

var slowLogSubcommands = subcommands{
	"GET":   {-2, (*connection).handleSlowLogGet},
	"LEN":   {2, (*connection).handleSlowLogLength},
	"RESET": {2, (*connection).handleSlowLogReset},
}

func (c *connection) isKeyHidden(key []byte) bool {
	return c.user != nil && !c.user.IsAllowed(key, false) || c.server.isForeignKey(key)
}

// listSlowEntries returns, newest first, the entries whose keys the user may read, or all of them for an operator.
func (c *connection) listSlowEntries() []*slowEntry {
	log := &c.server.slowLog
	log.mutex.Lock()
	entries := slices.Clone(log.entries)
	log.mutex.Unlock()
	slices.Reverse(entries)
	return slices.DeleteFunc(entries, func(entry *slowEntry) bool {
		return !c.hasRole(security.RoleAdmin, security.RoleMonitor) && slices.ContainsFunc(entry.keys, c.isKeyHidden)
	})
}

// limitEntries applies the optional count of the subcommand name, where -1 means all.
func limitEntries[Entry any](name string, arguments [][]byte, entries []Entry) (_ []Entry, err error) {
	count := int64(defaultEntryCount)
	if len(arguments) > 3 {
		return nil, command.NewArityError(name)
	} else if len(arguments) == 3 {
		if count, err = command.ParseInteger(arguments[2]); err != nil || count < -1 {
			return nil, command.Error("ERR count should be greater than or equal to -1")
		}
	}
	if count >= 0 {
		entries = entries[:min(count, int64(len(entries)))]
	}
	return entries, nil
}

func (c *connection) appendKeyOrRedaction(key []byte) {
	if c.isKeyHidden(key) {
		key = []byte("(redacted)")
	}
	c.output = command.AppendBulk(c.output, key)
}

func (c *connection) handleSlowLogGet(arguments [][]byte) error {
	entries, err := limitEntries("slowlog|get", arguments, c.listSlowEntries())
	if err != nil {
		return err
	}
	c.appendArrayHeader(len(entries))
	for _, entry := range entries {
		c.appendArrayHeader(6)
		for _, value := range []int64{entry.id, entry.finishedAt.Unix(), entry.duration.Microseconds()} {
			c.output = command.AppendInteger(c.output, value)
		}
		// Client libraries reject a further element, so the cause follows the arguments.
		c.appendArrayHeader(len(entry.keys) + 2)
		c.appendBulks(entry.name)
		for _, key := range entry.keys {
			c.appendKeyOrRedaction(key)
		}
		c.appendBulks("(waited for "+entry.cause+")", entry.clientAddress, entry.clientName)
	}
	return nil
}

func (c *connection) handleSlowLogLength([][]byte) error {
	c.appendInteger(len(c.listSlowEntries()))
	return nil
}

func (c *connection) handleSlowLogReset(arguments [][]byte) error {
	if !c.hasRole(security.RoleAdmin) {
		return c.denyCommand("slowlog|reset", c.newCommandPermissionError("slowlog|reset"))
	}
	log := &c.server.slowLog
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.entries = nil
	c.recordEvent(slowLogResetEvent, c.getUserName())
	return c.acknowledgeCommand(arguments)
}
