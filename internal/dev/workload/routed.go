package workload

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

const (
	// These are the defaults of the Go client.
	routedWriteTimeout    = 10 * time.Second
	idKeyRetentionSeconds = "30"
)

// routedSite sends the checks, controls and writes of a site as the Go client does.
type routedSite struct {
	generator *generator
	identity  routing.Identity
	router    *routing.Router
	reader    *routing.Reader
	writer    *routing.Writer
	reads     sync.Pool // Of *routedRead.
}

// connectRoutedSite returns a routedSite that closes with the generator.
func (g *generator) connectRoutedSite(site Site) (_ *routedSite, err error) {
	access := g.options.Access
	s := &routedSite{generator: g, identity: routing.Identity{UserName: access.UserName, Password: access.Password}}
	s.reads.New = func() any { return s.newRead() }
	options := routing.Options{Site: site.Name, GetProbeIdentity: func() routing.Identity { return s.identity }}
	for _, node := range site.Nodes {
		options.Addresses = append(options.Addresses, node.ClientAddress)
	}
	options.TLSConfig = access.TLSConfig
	ctx, cancel := context.WithTimeout(g.ctx, g.options.RequestTimeout)
	defer cancel()
	if s.router, err = routing.Connect(ctx, options); err != nil {
		return nil, fmt.Errorf("connect to site %s: %w", site.Name, err)
	}
	if s.reader, err = routing.NewReader(s.router); err != nil {
		s.router.Close()
		return nil, err
	}
	s.writer = routing.NewWriter(s.router, routing.WriterOptions{})
	s.reader.OpenConnections(ctx, s.identity)
	s.router.WaitForSurvey(ctx)
	g.goroutines.Go(func() {
		<-g.ctx.Done()
		s.reader.Close()
		s.writer.Close()
		s.router.Close()
	})
	return s, nil
}

func (s *routedSite) sendRequest(r request, expectedValue []byte) {
	g, slot := s.generator, routing.Slot(r.key.getCard().getSlot())
	if r.command.isRead() {
		read := s.reads.Get().(*routedRead)
		read.request, read.Commands = r, g.appendCommand(read.Commands[:0], r, nil, false)
		read.Slot, read.Deadline = slot, g.origin.Add(r.sentTime+g.options.RequestTimeout)
		if r.burst != nil {
			r.burst.addRead(s.reader, &read.Read)
		} else {
			s.reader.StartRead(&read.Read)
		}
		return
	}
	write := &routedWrite{generator: g, request: r, payload: payloadPool.Get().(*[]byte)}
	if r.command != setCommand && !g.options.OmitsOnce {
		write.resendRule = routing.ResendRecorded // Each ID key is new, and the workload deletes none.
	}
	*write.payload = g.appendCommand((*write.payload)[:0], r, expectedValue, write.resendRule == routing.ResendRecorded)
	write.Write = routing.Write{Identity: s.identity, Slot: slot, Deadline: g.origin.Add(r.sentTime + routedWriteTimeout), Operation: write}
	s.writer.StartWrite(&write.Write)
}

// appendOnceArguments appends the onceArgumentCount arguments that precede the name of a write under ONCE.
func (g *generator) appendOnceArguments(buffer []byte, r request) []byte {
	var name [128]byte
	idKey := strconv.AppendUint(append(r.key.appendName(name[:0], g.runID), ":leasekv-once:"...), hashPair(r.value, g.runID), 36)
	return protocol.AppendBulk(protocol.AppendBulk(protocol.AppendBulk(buffer, "ONCE"), idKey), idKeyRetentionSeconds)
}

const onceArgumentCount = 3

// readBurst collects the routed reads that are due together.
type readBurst map[*routing.Reader][]*routing.Read

func (b readBurst) addRead(reader *routing.Reader, read *routing.Read) {
	b[reader] = append(b[reader], read)
}

func (b readBurst) startReads() {
	for reader, reads := range b {
		if len(reads) > 0 {
			reader.StartReads(reads)
			b[reader] = reads[:0]
		}
	}
}

type routedRead struct {
	routing.Read
	request  request
	response protocol.Reply
}

func (s *routedSite) newRead() *routedRead {
	read := &routedRead{Read: routing.Read{Identity: s.identity, CommandCount: 1, BorrowsReplies: true}}
	read.HandleResult = func(reply []byte, err error) {
		if err == nil {
			err = read.response.Decode(reply)
		}
		s.generator.completeRequest(read.request, &read.response, err)
		s.reads.Put(read)
	}
	return read
}

// routedWrite implements routing.Operation.
type routedWrite struct {
	routing.Write
	generator  *generator
	request    request
	payload    *[]byte
	resendRule routing.ResendRule
	reply      []byte
}

func (w *routedWrite) AppendAttempt(buffer []byte, _ bool) ([]byte, routing.Encoding) {
	return append(buffer, *w.payload...), routing.Encoding{CommandCount: 1, ResendRule: w.resendRule}
}

func (w *routedWrite) HandleReply(reply []byte, _ bool) (isAccepted bool) {
	w.reply = reply
	return true
}

func (w *routedWrite) Finish(err error) {
	payloadPool.Put(w.payload)
	var response protocol.Reply
	if err == nil {
		err = response.Decode(w.reply)
	}
	w.generator.completeRequest(w.request, &response, err)
}

// connectRoutedSites skips the sites that have a proxy, which does the routing itself.
func (g *generator) connectRoutedSites() error {
	var group sync.WaitGroup
	errs := make([]error, len(g.sites))
	for index, site := range g.options.Sites {
		if g.options.IsRouted && g.sites[index] != nil && site.ProxyAddress == "" {
			group.Go(func() { g.routedSites[index], errs[index] = g.connectRoutedSite(site) })
		}
	}
	group.Wait()
	return errors.Join(errs...)
}
