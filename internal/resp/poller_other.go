//go:build unix && !linux

package resp

import (
	"errors"
	"time"
)

// hasPoller is false without epoll. Each connection then stays with its goroutine, and no poller is created.
const hasPoller = false

type poller struct{}

func newPoller() (*poller, error)                { return nil, errors.ErrUnsupported }
func (*poller) addSocket(int) error              { return errors.ErrUnsupported }
func (*poller) removeSocket(int)                 {}
func (*poller) close()                           {}
func (*poller) pollUntil(time.Time, func([]int)) {}
