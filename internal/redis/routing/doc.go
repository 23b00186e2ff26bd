// Package routing sends encoded commands to the nodes of a cluster, for the Go client, the proxy and the data tools.
//
// A Router knows the sites, their slot maps, and each node's health and clock. A Reader hedges reads between copies, and
// a Writer sends writes with deadlines. They share no connection and no mutex. Each request names its own Identity, and
// completes through a callback. Callbacks run without a mutex, so they may start requests, but they delay a connection's
// further replies.
package routing

import (
	"errors"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

var (
	// ErrRefused means that a command had no effect, and never will.
	ErrRefused = errors.New("the command had no effect")
	// ErrUncertain means that a write may have taken effect, or may yet, but not after any write that starts later.
	ErrUncertain = errors.New("the write may have taken effect")
	// ErrClosed is the cause of a request that Close has ended.
	ErrClosed = errors.New("the client is closed")
)

const (
	defaultDialTimeout   = 2 * time.Second
	defaultSilenceMargin = protocol.AnswerTimeout / 4
)

// instant is a monotonic local time. Unlike time.Time, it fits in an atomic integer.
type instant = time.Duration

var clockOrigin = time.Now()

func readClock() instant { return time.Since(clockOrigin) }
