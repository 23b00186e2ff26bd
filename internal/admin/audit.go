package admin

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/audit"
)

// maxAuditedPathLength bounds what an unauthenticated client can put in a record.
const maxAuditedPathLength = 100

// Auditor records the actions and the refused requests of an admin port.
type Auditor struct {
	Logger *slog.Logger

	failedLogins, deniedRequests, dataRequests audit.Recorder
	actionCount                                atomic.Uint64
}

// GetCounts returns the numbers of events.
func (a *Auditor) GetCounts() status.AdminCounts {
	return status.AdminCounts{
		AdminActionCount: a.actionCount.Load(), FailedAdminLoginCount: a.failedLogins.GetEventCount(), DeniedAdminRequestCount: a.deniedRequests.GetEventCount(),
	}
}

func describeRequest(request *http.Request, userName string) []any {
	path := request.Method + " " + request.URL.Path
	return []any{"user", userName, "address", request.RemoteAddr, "request", path[:min(len(path), maxAuditedPathLength)]}
}

// recordRefusal omits the request with which a browser finds out that it must ask for a password.
func (a *Auditor) recordRefusal(request *http.Request, userName string, statusCode int) {
	if _, _, hasPassword := request.BasicAuth(); statusCode == http.StatusUnauthorized && hasPassword {
		a.failedLogins.RecordEvent(a.Logger, slog.LevelWarn, "audit: admin login failed", describeRequest(request, userName)...)
	} else if statusCode != http.StatusUnauthorized || isAction(request) {
		a.deniedRequests.RecordEvent(a.Logger, slog.LevelWarn, "audit: admin request denied", describeRequest(request, userName)...)
	}
}

func (a *Auditor) recordDataRequest(request *http.Request, userName string) {
	a.dataRequests.RecordEvent(a.Logger, slog.LevelInfo, "audit: data request", describeRequest(request, userName)...)
}

// actionRecord is the http.ResponseWriter of an action.
type actionRecord struct {
	http.ResponseWriter
	statusCode int
	attributes []any
	logger     *slog.Logger
}

type actionRecordKey struct{}

func (r *actionRecord) WriteHeader(statusCode int) {
	r.statusCode = statusCode
	r.ResponseWriter.WriteHeader(statusCode)
}

// Unwrap serves http.ResponseController.
func (r *actionRecord) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// serveAction has no rate limit, because only an administrator can cause a record.
func (a *Auditor) serveAction(handler http.Handler, writer http.ResponseWriter, request *http.Request, userName string) {
	record := &actionRecord{writer, http.StatusOK, describeRequest(request, userName), a.Logger}
	a.actionCount.Add(1)
	defer func() {
		a.Logger.Warn("audit: admin action", append(record.attributes, "status", record.statusCode)...)
	}()
	handler.ServeHTTP(record, request.WithContext(context.WithValue(request.Context(), actionRecordKey{}, record)))
}

// AddAuditAttributes extends the record of the action that ctx belongs to, if any. They must contain no key, value or password.
// It precedes the action's effect, and logs the record so far, because the node may fail before the action ends.
func AddAuditAttributes(ctx context.Context, attributes ...any) {
	if record, isAction := ctx.Value(actionRecordKey{}).(*actionRecord); isAction {
		record.attributes = append(record.attributes, attributes...)
		record.logger.Warn("audit: admin action started", record.attributes...)
	}
}
