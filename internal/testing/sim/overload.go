package sim

import (
	"bytes"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
)

var bulkComparand = make([]byte, 256<<10)

// sendBulkWrites fills the write windows and the admission queue of one leader with up to five seconds of its
// rate, so that the clients' writes wait or are refused. The comparison fails, so the entries stay small.
func (s *simulation) sendBulkWrites() {
	key := append(bytes.Clone(drawElement(s.random, s.slots...).keys[0].name), "-bulk"...)
	request, err := command.Parse(2, [][]byte{[]byte("SET"), key, key, []byte("IFEQ"), bulkComparand})
	s.requireNoError(err)
	for range drawElement(s.random, 20, 60, 150) {
		s.schedule(s.drawDuration(0, 100*time.Millisecond), func() {
			p := drawElement(s.random, s.nodes...).process
			if p == nil || p.isPaused {
				return
			}
			p.callEngine(localSource, func() {
				p.engine.Submit(request, func(reply []byte, _ bool) {
					if bytes.Contains(reply, []byte("overloaded")) {
						s.result.Counts["admission refusal"]++
					}
				})
			})
		})
	}
}
