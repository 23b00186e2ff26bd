package membership

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
)

// A command of 35cd99b repeats its write after any other error.
func TestRecordWithoutDigestGetsACredentialError(t *testing.T) {
	current := newFakeNodes(t, 1).getRecord()
	server := httptest.NewServer(admin.NewJSONRoute(Path, func(_ context.Context, next Record) (struct{}, error) {
		return struct{}{}, current.CheckSuccessor(&next)
	}).Handler)
	defer server.Close()
	err := admin.NewClient(server.Listener.Addr().String()).Call(t.Context(), http.MethodPut, Path, &Record{Revision: 1, Cluster: current.Cluster}, nil)
	require.ErrorContains(t, err, "older release")
	require.True(t, admin.IsCredentialError(err), err)
}
