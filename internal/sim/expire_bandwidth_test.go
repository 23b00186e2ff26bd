package sim

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"leasekv/internal/command"
	"leasekv/internal/knownissue"
)

func TestExpireBurstOnLargeValuesHasNoUncertainReply(t *testing.T) {
	const expireCount, valueSize, bytesPerSecond = 200, 100_000, 2_500_000
	runLargeWriteScript(t, func(s *simulation) {
		reply := s.submitSet(s.getNode(4), valueSize)
		s.runFor(time.Second)
		assert.Equal(t, "+OK\r\n", *reply)
		s.getNode(1).uplink.bytesPerSecond = bytesPerSecond
		p, uncertainCount := s.getNode(4).process, 0
		for index := range expireCount {
			request, err := command.Parse(2, [][]byte{[]byte("EXPIRE"), []byte("large"), []byte(strconv.Itoa(3600 + index))})
			s.requireNoError(err)
			p.callEngine(localSource, func() {
				p.engine.Submit(request, func(encoded []byte, _ bool) {
					if bytes.HasPrefix(encoded, []byte("-UNCERTAIN")) {
						uncertainCount++
					}
				})
			})
		}
		s.runFor(30 * time.Second)
		assert.Zero(knownissue.ExpectFailure(t, "expire-bypasses-commit-window"), uncertainCount)
	})
}
