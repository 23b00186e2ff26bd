package admin

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
)

// getGuardResult returns the status code of a request such as "GET /status" to a handler that accepts all.
func getGuardResult(guard Guard, requestLine string, prepare func(*http.Request)) int {
	guard.Auditor = cmp.Or(guard.Auditor, &Auditor{Logger: slog.New(slog.DiscardHandler)})
	method, path, _ := strings.Cut(requestLine, " ")
	request, recorder := httptest.NewRequest(method, "http://127.0.0.1:8000"+path, nil), httptest.NewRecorder()
	prepare(request)
	guard.WrapHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(recorder, request)
	return recorder.Code
}

func TestGuardChecksRolesAndNodeCertificates(t *testing.T) {
	hashes := []security.PasswordHash{security.HashPassword("right")}
	users, err := security.NewUsers([]security.UserEntry{
		{Name: "admin", Role: security.RoleAdmin, PasswordHashes: hashes},
		{Name: "monitor", Role: security.RoleMonitor, PasswordHashes: hashes},
		{Name: "app", Role: security.RoleReadWrite, KeyPatterns: []string{"*"}, PasswordHashes: hashes},
	})
	require.NoError(t, err)
	guard := Guard{Users: users, IsMember: func(name string) bool { return name == "member" }}
	usePassword := func(name, password string) func(*http.Request) {
		return func(request *http.Request) { request.SetBasicAuth(name, password) }
	}
	useCertificate := func(name string) func(*http.Request) {
		subject := pkix.Name{CommonName: name, OrganizationalUnit: []string{"leasekv node"}}
		return func(request *http.Request) {
			request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Subject: subject}}}
		}
	}
	requestLinesByLevel := [3][]string{
		{"GET /healthz", "HEAD /readyz"},
		{"GET /status", "GET /metrics", "GET /", "GET /healthz/../status"},
		{"POST /bootstrap", "PUT /faults", "DELETE /extra", "POST /healthz", "GET /debug/pprof/heap", "GET /%64ebug/pprof/", "GET //debug/pprof"},
	}
	for caller, test := range map[string]struct {
		prepare  func(*http.Request)
		expected [3]int
	}{
		"anonymous":      {func(*http.Request) {}, [3]int{200, 401, 401}},
		"wrong password": {usePassword("admin", "wrong"), [3]int{200, 401, 401}},
		"app":            {usePassword("app", "right"), [3]int{200, 403, 403}},
		"monitor":        {usePassword("monitor", "right"), [3]int{200, 200, 403}},
		"admin":          {usePassword("admin", "right"), [3]int{200, 200, 200}},
		"member":         {useCertificate("member"), [3]int{200, 200, 200}},
		"removed node":   {useCertificate("removed"), [3]int{200, 401, 401}},
	} {
		for level, requestLines := range requestLinesByLevel {
			for _, requestLine := range requestLines {
				if actual := getGuardResult(guard, requestLine, test.prepare); actual != test.expected[level] {
					t.Errorf("%s by %s returned %d, expected %d", requestLine, caller, actual, test.expected[level])
				}
			}
		}
	}

	guard.DataPaths, guard.CheckUsersConfirmed = []string{"/changes"}, func(string, time.Time) error { return ErrNoMajority }
	for _, test := range []struct {
		requestLine, userName, password, nodeName string
		expected                                  int
	}{
		{"GET /status", "admin", "right", "", 200},
		{"POST /bootstrap", "admin", "right", "", 503},
		{"POST /settings", "admin", "right", "removed", 503},
		{"POST /settings", "admin", "wrong", "", 401},
		{"POST /settings", "admin", "wrong", "member", 401},
		{"POST /settings", "monitor", "right", "member", 403},
		{"POST /settings", "admin", "right", "member", 200},
		{"POST /settings", "", "", "member", 200},
		{"POST /changes", "app", "right", "member", 503},
	} {
		require.Equal(t, test.expected, getGuardResult(guard, test.requestLine, func(request *http.Request) {
			if useCertificate(test.nodeName)(request); test.userName != "" {
				request.SetBasicAuth(test.userName, test.password)
			}
		}), "without a majority: %+v", test)
	}
}

func TestGuardRefusesCrossSiteRequestsWithoutUsers(t *testing.T) {
	for _, test := range []struct {
		requestLine, header, value string
		expected                   int
	}{
		{"POST /bootstrap", "Accept", "*/*", 200},
		{"POST /bootstrap", "Sec-Fetch-Site", "same-origin", 200},
		{"POST /bootstrap", "Sec-Fetch-Site", "cross-site", 403},
		{"POST /bootstrap", "Origin", "http://example.com", 403},
		{"GET /debug/pprof/profile", "Sec-Fetch-Site", "same-site", 403},
		{"GET /", "Sec-Fetch-Site", "cross-site", 200}, // A link to the dashboard.
		{"GET /status", "Host", "rebound.example.com:8000", 403},
		{"GET /status", "Host", "localhost:8000", 200},
		{"GET /status", "Host", "[::1]:8000", 200},
	} {
		if actual := getGuardResult(Guard{IsLoopback: true}, test.requestLine, func(request *http.Request) {
			if request.Header.Set(test.header, test.value); test.header == "Host" {
				request.Host = test.value
			}
		}); actual != test.expected {
			t.Errorf("%+v returned %d", test, actual)
		}
	}
}

func TestGuardAuditsRefusalsAndEndsStreamsOfRemovedUser(t *testing.T) {
	entries := []security.UserEntry{{Name: "admin", Role: security.RoleAdmin, PasswordHashes: []security.PasswordHash{security.HashPassword("right")}}}
	users, err := security.NewUsers(entries)
	require.NoError(t, err)
	var logOutput strings.Builder
	guard := Guard{Users: users, DataPaths: []string{"/changes"}, ForwardedPaths: []string{"/scan"}, Auditor: &Auditor{Logger: slog.New(slog.NewTextHandler(&logOutput, nil))}}
	for requestLine, origin := range map[string]string{"POST /scan": "", "POST /%73can": "", "POST /changes": "", "POST /settings": "http://example.com"} {
		logOutput.Reset()
		require.Equal(t, http.StatusForbidden, getGuardResult(guard, requestLine, func(request *http.Request) {
			request.SetBasicAuth("admin", "right")
			request.Header.Set("Origin", origin)
		}), requestLine)
		require.Contains(t, logOutput.String(), "audit: admin request denied")
	}

	serveRequest := func(method string, handler http.HandlerFunc) string {
		request, recorder := httptest.NewRequest(method, "/", nil), httptest.NewRecorder()
		request.SetBasicAuth("admin", "right")
		guard.WrapHandler(handler).ServeHTTP(recorder, request)
		return recorder.Body.String()
	}
	require.Contains(t, serveRequest(http.MethodPost, func(writer http.ResponseWriter, request *http.Request) {
		AddAuditAttributes(request.Context(), "command", "user add intruder")
		fmt.Fprint(writer, logOutput.String())
	}), "user add intruder", "the record must precede the effect")
	require.Equal(t, "before", serveRequest(http.MethodGet, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "before")
		entries[0].Name = "successor"
		fmt.Fprint(writer, "after", users.Replace(entries))
	}))
}
