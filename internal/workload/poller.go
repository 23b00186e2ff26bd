package workload

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

var processorMutex sync.Mutex

// reserveProcessor raises GOMAXPROCS by one until release is called, for a goroutine that keeps its processor
// while it blocks in the kernel.
func reserveProcessor() (release func()) {
	addProcessors := func(count int) {
		processorMutex.Lock()
		defer processorMutex.Unlock()
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
	}
	addProcessors(1)
	return func() { addProcessors(-1) }
}

// poller handles the events of many sockets on one goroutine.
type poller struct {
	queue    eventQueue
	mutex    sync.Mutex
	handlers map[int]func(isHangUp bool) // By descriptor. Nil once the poller has stopped.
}

func newPoller() (*poller, error) {
	p := &poller{handlers: map[int]func(bool){}}
	if err := p.queue.open(); err != nil {
		return nil, fmt.Errorf("create event queue: %w", err)
	}
	return p, nil
}

// add calls handle at each event of descriptor, and possibly without one. Closing descriptor ends the events, and
// the handler is replaced when the number is reused.
func (p *poller) add(descriptor int, handle func(isHangUp bool)) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.handlers == nil {
		return context.Canceled
	}
	p.handlers[descriptor] = handle
	return p.queue.add(descriptor)
}

func (p *poller) run(ctx context.Context) {
	defer reserveProcessor()()
	for ctx.Err() == nil {
		p.queue.dispatchEvents(monitorInterval, func(descriptor int, isHangUp bool) {
			p.mutex.Lock()
			handle := p.handlers[descriptor]
			p.mutex.Unlock()
			handle(isHangUp)
		})
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handlers = nil
	_ = unix.Close(p.queue.descriptor)
}
