//go:build long

package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// The Backend admits one write in each interval and refuses the others, as a leader does with large entries on slow links.
func TestBulkPipelineOfSmallCommandsOutlastsSlowAdmission(t *testing.T) {
	t.Parallel()
	const interval, commandCount = 100 * time.Millisecond, 130
	site := startSite(t, Options{AnswerTimeout: time.Minute})
	site.holdRequests()
	client := site.dialServer(t, 0)
	var commands []string
	for index := range commandCount {
		commands = append(commands, fmt.Sprintf("EXPIRE key%d 3600", index))
	}
	client.sendCommands(commands...)
	held := site.takeRequests(t, commandCount)
	for startedAt := time.Now(); len(held) > 0 || time.Since(startedAt) < retryPeriod+time.Second; {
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
	assert.Zero(knownissue.ExpectFailure(t, "bulk-expire-gets-no-backpressure"), refusalCount)
}
