package devcluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
)

// RepeatPauses stops a node for pauseDuration after each meanRunDuration, which varies by half, until ctx ends.
// It returns with the node running. Pauses of under 100 ms act like the CPU quota of a control group, and need no privilege.
func (m *Manifest) RepeatPauses(ctx context.Context, name string, pauseDuration, meanRunDuration time.Duration) error {
	node, err := m.updateNode(name, func(current *Manifest, node *Node) error { return current.setPaused(node, false, syscall.SIGCONT) })
	for err == nil {
		if retry.Sleep(ctx, meanRunDuration/2+rand.N(meanRunDuration)) != nil {
			return nil
		}
		err = m.sendSignals(node, syscall.SIGSTOP)
		time.Sleep(pauseDuration)
		err = errors.Join(err, m.sendSignals(node, syscall.SIGCONT))
	}
	return err
}
