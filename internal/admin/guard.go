package admin

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"leasekv/internal/security"
)

// Guard decides which requests reach the handler of the admin port.
type Guard struct {
	// Users is nil for a cluster without TLS, where nobody authenticates.
	Users *security.Users
	// IsMember reports whether a node is in the cluster. The certificate of a removed node grants nothing.
	IsMember func(nodeName string) bool
	// IsLoopback says that the port listens on a loopback address.
	IsLoopback bool
	// DataPaths take POST requests of users with keys. Their handlers authenticate them.
	DataPaths []string
}

// WrapHandler returns handler behind the guard. Only /healthz and /readyz are open. Other reads need the
// monitor or admin role, and actions and profiles the admin role. A node certificate counts as the admin role.
func (g Guard) WrapHandler(handler http.Handler) http.Handler {
	// A browser adds cached credentials to the requests of any page, so this applies with authentication too.
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("X-Frame-Options", "DENY")
		statusCode, err := g.checkRequest(request)
		if err == nil {
			handler.ServeHTTP(writer, request)
			return
		}
		if statusCode == http.StatusUnauthorized {
			writer.Header().Set("WWW-Authenticate", `Basic realm="leasekv"`)
		}
		writeResult(writer, err, statusCode)
	}))
}

func (g Guard) checkRequest(request *http.Request) (statusCode int, err error) {
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	if isRead && (request.URL.Path == "/healthz" || request.URL.Path == "/readyz") {
		return 0, nil
	}
	needsAdmin := !isRead || strings.HasPrefix(path.Clean(request.URL.Path)+"/", "/debug/")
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
	if request.Method == http.MethodPost && slices.Contains(g.DataPaths, request.URL.EscapedPath()) {
		return 0, nil
	}
	if request.TLS != nil {
		if nodeName := security.GetPeerName(*request.TLS); nodeName != "" && g.IsMember(nodeName) {
			return 0, nil
		}
	}
	userName, password, _ := request.BasicAuth()
	user := g.Users.Authenticate(userName, password)
	if user == nil {
		return http.StatusUnauthorized, errors.New("the user name or password is missing or wrong")
	}
	expectedRoles := "admin"
	if !needsAdmin {
		expectedRoles = "monitor or admin"
	}
	if role := user.GetRole(); role != security.RoleAdmin && (needsAdmin || role != security.RoleMonitor) {
		return http.StatusForbidden, fmt.Errorf("user %q has role %s, expected %s", userName, role, expectedRoles)
	}
	return 0, nil
}
