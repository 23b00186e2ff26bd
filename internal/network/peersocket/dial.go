package peersocket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"
)

// RedialInterval separates connection attempts.
const RedialInterval = 90 * time.Millisecond

// dialConcurrently starts another attempt every RedialInterval, if the pacer admits it, and returns the first result. The kernel repeats
// a lost SYN only after a second or more, which would prolong every partition.
func dialConcurrently(parent context.Context, resolver *Resolver, request DialRequest) (*net.TCPConn, error) {
	address, timeout := request.Address, request.Timeout
	type dialResult struct {
		connection *net.TCPConn
		err        error
	}
	dialContext, cancel := context.WithTimeout(parent, timeout)
	defer cancel()
	host, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = resolver.ResolveHost(dialContext, host, 0)
	}
	if err != nil {
		return nil, err
	}
	results := make(chan dialResult)
	var attemptCount atomic.Int32
	dialOnce := func(attemptTimeout time.Duration) {
		// Go enables TCP_NODELAY by default. Keep-alive probes are left to the acceptor.
		dialer := net.Dialer{Timeout: attemptTimeout, KeepAlive: -1, Control: request.configureSocket}
		var connection net.Conn
		// Each attempt has the latest addresses, and begins with another, so that a silent one blocks nothing.
		addresses, err := resolver.ResolveHost(dialContext, host, 0)
		firstIndex := int(attemptCount.Add(1) - 1)
		for offset := 0; offset < len(addresses) && connection == nil; offset++ {
			connection, err = dialer.DialContext(dialContext, "tcp", net.JoinHostPort(addresses[(firstIndex+offset)%len(addresses)].String(), port))
		}
		if networkError, isNetworkError := errors.AsType[net.Error](err); isNetworkError && networkError.Timeout() {
			return
		}
		tcpConnection, _ := connection.(*net.TCPConn)
		select {
		case results <- dialResult{tcpConnection, err}:
		case <-dialContext.Done():
			if err == nil {
				_ = connection.Close()
			}
		}
	}
	ticker := time.NewTicker(RedialInterval)
	defer ticker.Stop()
	pacer := cmp.Or(request.Pacer, new(DialPacer))
	admitAttempt := pacer.newAdmission()
	go dialOnce(timeout)
	for {
		select {
		case result := <-results:
			if result.err == nil {
				pacer.RecordAnswer()
			}
			return result.connection, result.err
		case <-dialContext.Done():
			return nil, fmt.Errorf("dial %s with timeout %v: %w", address, timeout, dialContext.Err())
		case now := <-ticker.C:
			if admitAttempt(now) {
				go dialOnce(time.Second) // The short timeout bounds the number of open sockets.
			}
		}
	}
}
