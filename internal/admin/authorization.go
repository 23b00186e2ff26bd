package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/security"
)

// maxConfirmationWait bounds the wait of a request for Guard.CheckUsersConfirmed.
const maxConfirmationWait = 2500 * time.Millisecond

// ErrNoMajority is the result of Guard.CheckUsersConfirmed at a node that no voters can confirm.
var ErrNoMajority = errors.New("this node reaches no majority of the voters, so its users may be outdated")

// certificateRequirement ends the refusal of an action for which a password does not suffice. Client recognizes it.
const certificateRequirement = "the action needs a member's certificate"

// requester is the sender of a request that the guard has accepted.
type requester struct {
	guard   Guard
	request *http.Request
	isNode  bool
}

type requesterKey struct{}

func isNodeUser(userName string) bool { return strings.HasPrefix(userName, nodeUserPrefix) }

// getMemberName returns the member whose certificate the request has, or the empty string.
func (g Guard) getMemberName(request *http.Request) string {
	if request.TLS != nil && (g.CheckRevocation == nil || g.CheckRevocation(*request.TLS) == nil) {
		if nodeName := security.GetPeerName(*request.TLS); nodeName != "" && g.IsMember(nodeName) {
			return nodeName
		}
	}
	return ""
}

// awaitCurrentUsers precedes the check of a password. An action with a member's certificate needs no majority, so
// that it can restore one.
func (g Guard) awaitCurrentUsers(request *http.Request) error {
	if _, _, hasPassword := request.BasicAuth(); !hasPassword || g.CheckUsersConfirmed == nil || !isAction(request) ||
		!g.isDataRequest(request) && g.getMemberName(request) != "" {
		return nil
	}
	err := g.CheckUsersConfirmed(g.getKeyspaceName(request), time.Now().Add(maxConfirmationWait))
	if err != nil && !g.isDataRequest(request) {
		return fmt.Errorf("%w; %s", err, certificateRequirement)
	}
	return err
}

func (r requester) checkAuthorization() error {
	if r.guard.CheckUsersConfirmed != nil && r.guard.isDataRequest(r.request) {
		if err := r.guard.CheckUsersConfirmed(r.guard.getKeyspaceName(r.request), time.Time{}); err != nil {
			return err
		}
	}
	userName, role := r.guard.authenticateRequest(r.request)
	_, err := r.guard.checkRequest(r.request, userName, role)
	return err
}

// CheckAuthorization repeats the guard's check of the request that ctx belongs to, if any, against the current users.
func CheckAuthorization(ctx context.Context) error {
	if r, isRequest := ctx.Value(requesterKey{}).(requester); isRequest {
		return r.checkAuthorization()
	}
	return nil
}

// IsNodeRequest reports whether the request that ctx belongs to has a member's certificate.
func IsNodeRequest(ctx context.Context) bool {
	r, _ := ctx.Value(requesterKey{}).(requester)
	return r.isNode
}

// RequireMemberCertificate refuses the action that ctx belongs to, unless it has a member's certificate, with or without a password.
// That certificate gives access to all data, so the reply may depend on keys. Without TLS, nobody authenticates.
func RequireMemberCertificate(ctx context.Context, reason string) error {
	if r, isRequest := ctx.Value(requesterKey{}).(requester); isRequest && r.guard.Users != nil && r.guard.getMemberName(r.request) == "" {
		return fmt.Errorf("%w: %s; %s", ErrForbidden, reason, certificateRequirement)
	}
	return nil
}

// authorizedWriter ends a streamed response when its user loses the permission for it.
type authorizedWriter struct {
	http.ResponseWriter
	requester requester
}

func (w authorizedWriter) Write(data []byte) (int, error) {
	if err := w.requester.checkAuthorization(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (w authorizedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
