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
	for isFirstAttempt := true; ; isFirstAttempt = false {
		client, err := Connect(ctx, options)
		if !isTransientConnectError(err) || time.Now().After(deadline) {
			return client, err
		}
		if isFirstAttempt {
			reportRetry(err)
		}
		if retry.Sleep(ctx, connectRetryInterval) != nil {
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
