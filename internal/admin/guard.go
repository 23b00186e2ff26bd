package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/cluster/security"
)

// Guard decides which requests reach the handler of the admin port.
type Guard struct {
	// Users is nil for a cluster without TLS, where nobody authenticates.
	Users *security.Users
	// CheckUsersConfirmed returns an error if Users may be outdated. It may wait until deadline, and is nil without Users.
	// keyspaceName is empty except for a data request, whose handler must serve only that keyspace.
	CheckUsersConfirmed func(keyspaceName string, deadline time.Time) error
	// IsMember reports whether a node is in the cluster. The certificate of a removed node grants nothing.
	IsMember func(nodeName string) bool
	// CheckRevocation, unless it is nil, ends the rights of a member's certificate on a connection that is already open.
	CheckRevocation func(tls.ConnectionState) error
	// IsLoopback says that the port listens on a loopback address.
	IsLoopback bool
	// DataPaths take POST requests of users with keys. Their handlers authorize them.
	DataPaths []string
	// ForwardedPaths take the parts of clients' commands from other nodes. They need a member's certificate, and are not audited.
	ForwardedPaths []string
	Auditor        *Auditor
}

// WrapHandler returns handler behind the guard. Only /healthz and /readyz are open. Other reads need the
// monitor or admin role, and actions and profiles the admin role. A node certificate counts as the admin role.
func (g Guard) WrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("X-Frame-Options", "DENY")
		confirmationError := g.awaitCurrentUsers(request)
		userName, role := g.authenticateRequest(request)
		statusCode, err := g.checkRequest(request, userName, role)
		sender := requester{g, request, isNodeUser(userName)}
		switch {
		case confirmationError != nil && (err == nil || g.isDataRequest(request) || !errors.Is(confirmationError, ErrNoMajority)):
			if !g.isDataRequest(request) {
				g.Auditor.recordRefusal(request, userName, http.StatusServiceUnavailable)
			}
			writeResult(writer, confirmationError, http.StatusServiceUnavailable)
		case err != nil:
			g.Auditor.recordRefusal(request, userName, statusCode)
			if statusCode == http.StatusUnauthorized {
				writer.Header().Set("WWW-Authenticate", `Basic realm="leasekv"`)
			}
			writeResult(writer, err, statusCode)
		case g.isDataRequest(request):
			g.Auditor.recordDataRequest(request, userName)
			handler.ServeHTTP(authorizedWriter{writer, sender}, request)
		case isAction(request) && !g.isForwarded(request):
			g.Auditor.serveAction(handler, writer, request.WithContext(context.WithValue(request.Context(), requesterKey{}, sender)), userName)
		default:
			handler.ServeHTTP(authorizedWriter{writer, sender}, request)
		}
	})
}

func (g Guard) isDataRequest(request *http.Request) bool {
	return request.Method == http.MethodPost && slices.Contains(g.DataPaths, request.URL.EscapedPath())
}

func (g Guard) getKeyspaceName(request *http.Request) string {
	if !g.isDataRequest(request) {
		return ""
	}
	return adminhttp.GetKeyspaceName(request)
}

func (g Guard) isForwarded(request *http.Request) bool {
	return slices.Contains(g.ForwardedPaths, request.URL.Path)
}

func isRead(request *http.Request) bool {
	return request.Method == http.MethodGet || request.Method == http.MethodHead
}

// isAction reports whether the request needs the admin role, and is audited.
func isAction(request *http.Request) bool {
	return !isRead(request) || strings.HasPrefix(path.Clean(request.URL.Path)+"/", "/debug/")
}

// authenticateRequest returns a name that may be logged, and an empty role unless the credentials are valid.
func (g Guard) authenticateRequest(request *http.Request) (userName string, _ security.Role) {
	if g.Users == nil {
		return "", ""
	}
	userName, password, hasPassword := request.BasicAuth()
	if nodeName := g.getMemberName(request); nodeName != "" && !hasPassword {
		return nodeUserPrefix + nodeName, security.RoleAdmin
	}
	if user := g.Users.Authenticate(userName, password); user != nil {
		return userName, user.GetRole()
	}
	return g.Users.RedactUnknownName(userName), ""
}

func (g Guard) checkRequest(request *http.Request, userName string, role security.Role) (statusCode int, err error) {
	if isRead(request) && (request.URL.Path == "/healthz" || request.URL.Path == "/readyz") {
		return 0, nil
	}
	// A browser adds cached credentials to the requests of any page, so this applies with authentication too.
	if err := http.NewCrossOriginProtection().Check(request); err != nil {
		return http.StatusForbidden, err
	}
	needsAdmin := isAction(request)
	// CrossOriginProtection allows every GET, but a GET can start a profile.
	if site := request.Header.Get("Sec-Fetch-Site"); needsAdmin && (site == "cross-site" || site == "same-site") {
		return http.StatusForbidden, fmt.Errorf("header Sec-Fetch-Site is %q, expected a request from the same origin", site)
	}
	if g.Users == nil {
		// A page whose DNS name has been rebound to loopback has the same origin, but sends that name as Host.
		host := (&url.URL{Host: request.Host}).Hostname()
		if g.IsLoopback && host != "localhost" && net.ParseIP(host) == nil {
			return http.StatusForbidden, fmt.Errorf("header Host is %.100q, expected localhost or an IP address", request.Host)
		}
		return 0, nil
	}
	if role == "" {
		return http.StatusUnauthorized, errors.New("the user name or password is missing or wrong")
	}
	switch {
	case g.isForwarded(request) && !isNodeUser(userName):
		return http.StatusForbidden, fmt.Errorf("user %q is no node, expected a member's certificate", userName)
	case g.isDataRequest(request) && !role.HasKeys():
		return http.StatusForbidden, fmt.Errorf("user %q has role %s, expected read-only or read-write", userName, role)
	case g.isDataRequest(request):
		return 0, nil
	}
	expectedRoles := "admin"
	if !needsAdmin {
		expectedRoles = "monitor or admin"
	}
	if role != security.RoleAdmin && (needsAdmin || role != security.RoleMonitor) {
		return http.StatusForbidden, fmt.Errorf("user %q has role %s, expected %s", userName, role, expectedRoles)
	}
	return 0, nil
}
