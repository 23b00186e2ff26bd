// Package bulk sends large numbers of idempotent writes through the client ports of a cluster, at low priority.
package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

const (
	// maxPendingSize bounds the memory of unfinished operations. It carries 100,000 writes of 2 KB a second at a latency of
	// 500 ms. The nodes set the actual rate: they stop reading from a connection whose writes queue.
	maxPendingSize = 128 << 20
	// maxUnsentSize bounds the operations that are not in flight.
	maxUnsentSize = 16 << 20
	// operationOverhead estimates the memory of an operation beyond its key and value.
	operationOverhead = 512
	// Without a named site, the writes go to the nearest maxSiteCount sites. The first wait maxSurveyWait for all to answer.
	maxSiteCount          = 8
	maxSurveyWait         = time.Second
	progressCheckInterval = 100 * time.Millisecond
	defaultStallTimeout   = time.Minute
)

// ErrOtherKeyspace means that the selected site or keyspace does not take a key, so that a repetition would fail too.
var ErrOtherKeyspace = errors.New("the key needs a run with another --site or --keyspace")

// Operation is a write of one key that is safe to repeat. Its methods are called one at a time, concurrently with those of
// other operations.
type Operation interface {
	// AppendCommand appends the command of the next attempt. mayHaveRun is set if an earlier one has an unknown outcome.
	AppendCommand(buffer []byte, mayHaveRun bool) []byte
	// HandleReply receives each reply that concerns the operation itself, and not the state of the cluster or the user.
	// Unless it returns true, another attempt follows.
	HandleReply(reply *protocol.Reply, mayHaveRun bool) (isFinished bool)
}

// Submitter is the interface of Writer.
type Submitter interface {
	Submit(changestream.Record, Operation) error
	Flush() error
	Close()
}

// pendingWrite is the routing.Operation of an Operation.
type pendingWrite struct {
	routing.Write
	writer    *Writer
	operation Operation
	keyHash   uint64
	size      int
	isSent    bool
	// successor is the next write with the same keyHash. The mutex of the Writer guards it.
	successor *pendingWrite
}

// Writer runs operations concurrently, and those of one key in the order of submission. It repeats them after refusals and
// failures, at another node or site if necessary. It is safe for concurrent use.
type Writer struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	stopped  chan struct{}
	identity routing.Identity
	router   *routing.Router
	// keyspace, unless it is empty, names the only keyspace that the Writer accepts.
	keyspace string
	sender   *routing.Writer
	limiter  *rate.Limiter

	// sender takes mutex while it holds its own, so it is never called with mutex.
	mutex                   sync.Mutex
	changed                 sync.Cond
	lastWrites              map[uint64]*pendingWrite // By keyHash.
	pendingSize, unsentSize int
	// unexpiredCount writes are answered, but an abandoned attempt could still overwrite a later write of their key.
	unexpiredCount int
	progressTime   time.Time
}

// Connect returns a Writer that stops when ctx ends, or when the cluster has run no attempt for options.UnavailableTimeout.
// maxRate limits the operations per second, unless it is zero. The caller must close the Writer.
func Connect(ctx context.Context, options changestream.Options, maxRate uint) (*Writer, error) {
	return connectWriter(ctx, options, maxRate, routing.BulkAttemptLifetime)
}

func connectWriter(ctx context.Context, options changestream.Options, maxRate uint, attemptLifetime time.Duration) (*Writer, error) {
	identity := routing.Identity{UserName: options.Access.UserName, Password: options.Access.Password, IsLowPriority: true}
	routerOptions := routing.Options{
		Cluster: options.Config.Cluster, Site: options.Site, SiteCount: maxSiteCount, GetProbeIdentity: func() routing.Identity { return identity },
		ReachesAllKeyspaces: options.Site == "",
		TLSConfig:           options.Access.TLSConfig,
	}
	router, err := routing.Connect(ctx, routerOptions)
	if err != nil {
		return nil, err
	}
	if options.Site == "" {
		surveyContext, cancel := context.WithTimeout(ctx, maxSurveyWait)
		defer cancel()
		router.WaitForSurvey(surveyContext)
	}
	newLimiter := func(burstsPerSecond uint) *rate.Limiter {
		return rate.NewLimiter(cmp.Or(rate.Limit(maxRate), rate.Inf), int(1+maxRate/burstsPerSecond))
	}
	w := &Writer{
		stopped: make(chan struct{}), identity: identity, router: router, keyspace: options.Keyspace, limiter: newLimiter(100), lastWrites: make(map[uint64]*pendingWrite),
		// Attempts accumulate during an outage, so they need a limiter of their own.
		sender: routing.NewWriter(router, routing.WriterOptions{AttemptLifetime: attemptLifetime, UsesAllSites: options.Site == "", AttemptLimiter: newLimiter(20)}),
	}
	w.changed.L = &w.mutex
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	go func() {
		w.monitorProgress(cmp.Or(options.UnavailableTimeout, defaultStallTimeout))
		w.sender.Close()
		router.Close()
		close(w.stopped)
	}()
	return w, nil
}

// Submit starts operation, which writes record. It blocks while the window is full, and fails once the Writer has stopped.
func (w *Writer) Submit(record changestream.Record, operation Operation) error {
	if err := w.limiter.Wait(w.ctx); err != nil {
		return cmp.Or(context.Cause(w.ctx), err)
	}
	slot, err := w.locateKey(record.Key)
	if err != nil {
		err = fmt.Errorf("%w; %w", err, ErrOtherKeyspace)
		w.cancel(err)
		return err
	}
	write := &pendingWrite{writer: w, operation: operation, keyHash: xxh3.Hash(record.Key), size: len(record.Key) + len(record.Value) + operationOverhead}
	write.Write = routing.Write{Identity: w.identity, Slot: slot, Operation: write}
	isFirstOfKey, err := w.admitWrite(write)
	if isFirstOfKey {
		w.sender.StartWrite(&write.Write)
	}
	return err
}

func (w *Writer) locateKey(key []byte) (routing.Slot, error) {
	slot, err := w.router.LocateKey(key)
	if err != nil || w.keyspace == "" {
		return slot, err
	}
	if name := w.router.NewLocator().Cluster.GetKeyspace(slot.GetKeyspace()).GetName(); name != w.keyspace {
		return 0, fmt.Errorf("a key is in keyspace %s, but keyspace %s is selected", name, w.keyspace)
	}
	return slot, nil
}

func (w *Writer) admitWrite(write *pendingWrite) (isFirstOfKey bool, _ error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.waitUntil(func() bool { return w.pendingSize < maxPendingSize && w.unsentSize < maxUnsentSize }); err != nil {
		return false, err
	}
	if w.pendingSize == 0 {
		w.progressTime = time.Now()
	}
	w.pendingSize += write.size
	w.unsentSize += write.size
	previous := w.lastWrites[write.keyHash]
	if w.lastWrites[write.keyHash] = write; previous != nil {
		previous.successor = write
	}
	return previous == nil, nil
}

// Flush waits until every operation has finished, and the deadline of every abandoned attempt has passed.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.waitUntil(func() bool { return w.pendingSize == 0 })
}

// Close abandons the unfinished operations, and waits until each attempt is answered or past its deadline.
// No method of an operation is called after it returns.
func (w *Writer) Close() {
	w.cancel(nil)
	<-w.stopped
}

// waitUntil requires the mutex.
func (w *Writer) waitUntil(isReady func() bool) error {
	for w.ctx.Err() == nil {
		if isReady() {
			return nil
		}
		w.changed.Wait()
	}
	return context.Cause(w.ctx)
}

// monitorProgress stops the Writer after a stall. It returns, and wakes the waiting callers, once the Writer has stopped.
func (w *Writer) monitorProgress(stallTimeout time.Duration) {
	for isRunning := true; isRunning; {
		if retry.Sleep(w.ctx, progressCheckInterval) != nil {
			isRunning = false
		}
		w.mutex.Lock()
		isStalled := w.pendingSize > 0 && w.unexpiredCount == 0 && time.Since(w.progressTime) > stallTimeout
		w.changed.Broadcast()
		w.mutex.Unlock()
		if isStalled {
			w.cancel(fmt.Errorf("the cluster has accepted no write for %v: %w", stallTimeout, cmp.Or(w.sender.FindFailure(), errors.New("no reply"))))
		}
	}
}

func (p *pendingWrite) AppendAttempt(buffer []byte, mayHaveRun bool) ([]byte, routing.Encoding) {
	if w := p.writer; !p.isSent {
		w.mutex.Lock()
		if w.unsentSize >= maxUnsentSize {
			w.changed.Broadcast()
		}
		p.isSent, w.unsentSize = true, w.unsentSize-p.size
		w.mutex.Unlock()
	}
	return p.operation.AppendCommand(buffer, mayHaveRun), routing.Encoding{CommandCount: 1, ResendRule: routing.ResendIdempotent}
}

func (p *pendingWrite) HandleReply(encoded []byte, mayHaveRun bool) (isAccepted bool) {
	w := p.writer
	var reply protocol.Reply
	isAccepted = true
	if err := reply.Decode(encoded); err != nil {
		w.cancel(err)
	} else if reply.HasErrorCode("WRONGSITE") {
		w.cancel(fmt.Errorf("%s; %w", reply.Data, ErrOtherKeyspace))
	} else if reply.HasErrorCode("OOM", "NOAUTH") || isUserRefusal(encoded) {
		w.cancel(fmt.Errorf("the cluster refuses the writes: %s", reply.Data))
	} else {
		isAccepted = p.operation.HandleReply(&reply, mayHaveRun)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The cluster has run the attempt, so an operation that asks for another waits for something with its own timeout.
	if w.progressTime = time.Now(); isAccepted {
		w.unexpiredCount++
	}
	return isAccepted
}

// isUserRefusal reports whether reply is a NOPERM that every key would get.
func isUserRefusal(reply []byte) bool {
	return bytes.HasPrefix(reply, []byte("-NOPERM User ")) || bytes.HasPrefix(reply, []byte("-NOPERM the write was not executed"))
}

func (p *pendingWrite) Finish(err error) {
	if err != nil {
		p.writer.cancel(err)
	} else if successor := p.writer.releaseKey(p); successor != nil {
		p.writer.sender.StartWrite(&successor.Write)
	}
}

// releaseKey returns the next write of the key, or nil.
func (w *Writer) releaseKey(write *pendingWrite) *pendingWrite {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if write.successor == nil {
		delete(w.lastWrites, write.keyHash)
	}
	if w.pendingSize >= maxPendingSize || w.pendingSize == write.size {
		w.changed.Broadcast()
	}
	w.pendingSize, w.unexpiredCount, w.progressTime = w.pendingSize-write.size, w.unexpiredCount-1, time.Now()
	return write.successor
}
