package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// A sender starts one request without blocking, and calls finish with its outcome.
type sender func(finish func(error))

// stream is one kind of request, and its outcomes.
type stream struct {
	name string
	rate atomic.Int64

	mutex         sync.Mutex
	samples       []sample
	errorCounts   map[string]int
	finishedCount int
}

// sample is one request. Its latency is zero unless it has succeeded.
type sample struct {
	scheduledAt time.Time
	latency     time.Duration
}

// sendRequests is an open loop with Poisson arrivals.
func (s *stream) sendRequests(ctx context.Context, send sender) {
	for dueAt := time.Now(); ctx.Err() == nil; dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(s.rate.Load()))) {
		time.Sleep(time.Until(dueAt))
		send(s.addSample(dueAt))
	}
}

// repeatRequests is a closed loop with one request in flight.
func (s *stream) repeatRequests(ctx context.Context, send sender) {
	for outcomes := make(chan error); ctx.Err() == nil; {
		finish := s.addSample(time.Now())
		send(func(err error) { outcomes <- err })
		finish(<-outcomes)
	}
}

func (s *stream) addSample(scheduledAt time.Time) (finish func(error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := len(s.samples)
	s.samples = append(s.samples, sample{scheduledAt: scheduledAt})
	return func(err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.finishedCount++; err == nil {
			s.samples[index].latency = time.Since(scheduledAt)
		} else {
			s.errorCounts[err.Error()]++
		}
	}
}

func (s *stream) hasUnansweredRequests() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.finishedCount < len(s.samples)
}

// summary has the sorted latencies of the requests that succeeded.
type summary struct {
	latencies    []time.Duration
	failureCount int
}

func (s *stream) summarizeInterval(start time.Time, duration time.Duration) (result summary) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sample := range s.samples {
		switch offset := sample.scheduledAt.Sub(start); {
		case offset < 0 || offset >= duration:
		case sample.latency == 0:
			result.failureCount++
		default:
			result.latencies = append(result.latencies, sample.latency)
		}
	}
	slices.Sort(result.latencies)
	return result
}

// getGoodput returns the successful replies a second that arrived in an interval.
func (s *stream) getGoodput(start time.Time, duration time.Duration) float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for _, sample := range s.samples {
		if offset := sample.scheduledAt.Sub(start) + sample.latency; sample.latency > 0 && offset >= 0 && offset < duration {
			count++
		}
	}
	return float64(count) / duration.Seconds()
}

func (s summary) getQuantileMs(share float64) int64 {
	if len(s.latencies) == 0 {
		return 0
	}
	return s.latencies[int(share*float64(len(s.latencies)-1))].Milliseconds()
}

func (s summary) String() string {
	return fmt.Sprintf("%d/%d/%d", s.getQuantileMs(0.5), s.getQuantileMs(0.99), s.failureCount)
}

// maxPipelineDepth bounds the unanswered requests of a connection. Further ones count as failed.
const maxPipelineDepth = 2048

type request struct {
	commands [][]string
	// expectedReply is a part of the correct reply to the last command.
	expectedReply string
	finish        func(error)
}

// connections sends each request once, on the next connection in turn.
type connections struct {
	queues    []chan request
	nextIndex atomic.Int64
	// batchSize consecutive requests use one connection, which saves system calls.
	batchSize int64
}

// openConnections opens count connections to each address, and sends greetings on each. They close at the end of the run.
func (r *run) openConnections(addresses []string, count int, greetings ...string) (*connections, error) {
	c := &connections{batchSize: 1}
	for index := range count * len(addresses) {
		socket, err := net.Dial("tcp", addresses[index%len(addresses)])
		if err != nil {
			return nil, err
		}
		queue, unanswered := make(chan request, maxPipelineDepth), make(chan request, maxPipelineDepth)
		for _, greeting := range greetings {
			queue <- request{[][]string{strings.Fields(greeting)}, "+OK", func(error) {}}
		}
		c.queues = append(c.queues, queue)
		context.AfterFunc(r.ctx, func() { _ = socket.Close() })
		go writeRequests(r.ctx, socket, queue, unanswered)
		go r.readReplies(socket, unanswered)
	}
	return c, nil
}

func writeRequests(ctx context.Context, socket net.Conn, queue <-chan request, unanswered chan<- request) {
	defer close(unanswered)
	var output []byte
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-queue:
			for _, arguments := range next.commands {
				output = protocol.AppendCommand(output, arguments...)
			}
			unanswered <- next
		}
		if len(queue) == 0 || len(output) > 64<<10 {
			_, _ = socket.Write(output) // After an error, the requests get no reply.
			output = output[:0]
		}
	}
}

func (r *run) readReplies(socket net.Conn, unanswered <-chan request) {
	reader := protocol.Reader{Source: socket}
	for sent := range unanswered {
		var reply []byte
		var err error
		for range sent.commands {
			reply, err = reader.ReadBorrowedReply()
		}
		if err == nil && protocol.IsErrorReply(reply) {
			err = errors.New(string(bytes.TrimSpace(reply)))
		} else if err == nil && !bytes.Contains(reply, []byte(sent.expectedReply)) {
			r.wrongReplyCount.Add(1)
		}
		sent.finish(err)
	}
}

func (c *connections) sendRequest(next request) {
	select {
	case c.queues[c.nextIndex.Add(1)/c.batchSize%int64(len(c.queues))] <- next:
	default:
	}
}

// newWriter sets one of keyCount keys to a value of size bytes, which starts with the key if it fits.
func (c *connections) newWriter(keyFormat string, keyCount, size int) sender {
	return func(finish func(error)) {
		key := fmt.Sprintf(keyFormat, rand.IntN(keyCount))
		c.sendRequest(request{[][]string{{"SET", key, drawValue(key, size)}}, "+OK", finish})
	}
}

func (c *connections) sendCheck(finish func(error)) {
	keys := drawCardKeys()
	c.sendRequest(request{[][]string{append([]string{"MGET"}, keys...)}, keys[1], finish})
}

func drawCardKeys() []string {
	prefix := fmt.Sprintf("{card:%d}:", rand.IntN(cardCount))
	return []string{prefix + "freeze", prefix + "limit", prefix + "token"}
}

var randomText = func() string {
	text := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text) // It never fails.
	return string(text)
}()

func drawValue(key string, size int) string {
	return (key + randomText[rand.IntN(len(randomText)-size):][:size])[:size]
}
