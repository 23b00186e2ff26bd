package changestream

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"time"

	"leasekv/internal/admin"
)

const connectRetryInterval = 500 * time.Millisecond

var errNoServingNode = errors.New("no node serves the change stream")

// ConnectWithRetries repeats Connect for options.UnavailableTimeout while every node is down or starting.
// It passes the first such error to reportRetry.
func ConnectWithRetries(ctx context.Context, options Options, reportRetry func(error)) (*Client, error) {
	startedAt := time.Now()
	attemptContext, cancel := context.WithTimeout(ctx, options.UnavailableTimeout)
	defer cancel()
	var lastErr error
	for {
		client, err := Connect(attemptContext, options)
		if err == nil && !client.initial.CanServe {
			client.unavailableSince.Store(&startedAt)
		}
		if !isTransientConnectError(err) {
			return client, err
		}
		if attemptContext.Err() != nil { // A complete attempt has the more specific error.
			return nil, cmp.Or(context.Cause(ctx), lastErr, err)
		}
		if lastErr == nil {
			reportRetry(err)
		}
		lastErr = err
		select {
		case <-attemptContext.Done():
			return nil, cmp.Or(context.Cause(ctx), lastErr)
		case <-time.After(connectRetryInterval):
		}
	}
}

func isTransientConnectError(err error) bool {
	if response, isResponse := errors.AsType[*admin.ResponseError](err); isResponse {
		return response.StatusCode == http.StatusServiceUnavailable
	}
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	return errors.Is(err, errNoServingNode) && !isCertificateError
}
