package node

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
)

// adminConnections bounds the connections of the admin port. At the limit it closes the one that has waited longest for
// an accepted request, so that clients without credentials cannot keep out a health check.
type adminConnections struct {
	limit int

	mutex        sync.Mutex
	waiting      []net.Conn
	servingCount int
}

type connectionKey struct{}

// addConnection is an http.Server.ConnContext.
func (a *adminConnections) addConnection(ctx context.Context, connection net.Conn) context.Context {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.waiting = append(a.waiting, connection); len(a.waiting)+a.servingCount > a.limit {
		go a.waiting[0].Close() //nolint:errcheck // The client is dropped. TLS can block while it says so.
		a.waiting = slices.Delete(a.waiting, 0, 1)
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// recordState is an http.Server.ConnState.
func (a *adminConnections) recordState(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		a.removeWaiting(connection, 0)
	}
}

func (a *adminConnections) removeWaiting(connection net.Conn, servingDelta int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.waiting = slices.DeleteFunc(a.waiting, func(other net.Conn) bool { return other == connection })
	a.servingCount += servingDelta
}

// wrapHandler takes the handler behind the guard.
func (a *adminConnections) wrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connection := request.Context().Value(connectionKey{}).(net.Conn)
		a.removeWaiting(connection, 1)
		defer func() {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.waiting, a.servingCount = append(a.waiting, connection), a.servingCount-1
		}()
		handler.ServeHTTP(writer, request)
	})
}
