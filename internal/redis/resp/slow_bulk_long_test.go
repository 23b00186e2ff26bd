//go:build long

package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// The Backend admits one write in each interval and refuses the others, as a leader does with large entries on slow links.
func TestBulkPipelineOfSmallCommandsOutlastsSlowAdmission(t *testing.T) {
	t.Parallel()
	const answerTimeout, interval, commandCount = 2 * time.Second, 100 * time.Millisecond, 130
	site := startSite(t, Options{AnswerTimeout: answerTimeout})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.runScript("CLIENT PRIORITY LOW => +OK")
	client.sendCommands(formatCommands("EXPIRE key%d 3600", commandCount)...)
	var held []submission
	for startedAt := time.Now(); len(held) > 0 || time.Since(startedAt) < protocol.BulkTimeoutFactor*answerTimeout; {
		if len(held) > 0 {
			site.completeRequests(held[0])
			for _, write := range held[1:] {
				write.done(command.EncodeTryAgain("test"), false)
			}
		}
		time.Sleep(interval)
		site.update(func() { held, site.held = site.held, nil })
	}
	site.releaseRequests()
	refusalCount := 0
	for range commandCount {
		if strings.HasPrefix(client.readReply(), "-TRYAGAIN") {
			refusalCount++
		}
	}
	assert.Zero(t, refusalCount)
}
