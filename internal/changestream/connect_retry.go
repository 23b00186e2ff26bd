package changestream

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"time"

	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/base/retry"
)

const connectRetryInterval = 500 * time.Millisecond

var errNoServingNode = errors.New("no node serves the change stream")

// ConnectWithRetries repeats Connect for options.UnavailableTimeout while every node is down or starting.
// It passes the first such error to reportRetry.
func ConnectWithRetries(ctx context.Context, options Options, reportRetry func(error)) (*Client, error) {
	deadline := time.Now().Add(cmp.Or(options.UnavailableTimeout, defaultUnavailableTimeout))
	attemptContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var lastErr error
	for {
		client, err := Connect(attemptContext, options)
		if !isTransientConnectError(err) {
			return client, err
		} else if time.Now().After(deadline) {
			return nil, cmp.Or(lastErr, err) // The error of an attempt that the deadline has cut short would hide the cause.
		} else if lastErr == nil {
			reportRetry(err)
		}
		if lastErr = err; retry.Sleep(ctx, min(connectRetryInterval, time.Until(deadline))) != nil {
			return nil, context.Cause(ctx)
		}
	}
}

func isTransientConnectError(err error) bool {
	if response, isResponse := errors.AsType[*adminhttp.ResponseError](err); isResponse {
		return response.StatusCode == http.StatusServiceUnavailable
	}
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	return errors.Is(err, errNoServingNode) && !isCertificateError
}
