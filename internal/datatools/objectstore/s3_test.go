package objectstore

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openTestBucket(t *testing.T, handleRequest http.HandlerFunc) Store {
	server := httptest.NewServer(handleRequest)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"ENDPOINT_URL_S3": server.URL, "REGION": "test", "ACCESS_KEY_ID": "test", "SECRET_ACCESS_KEY": "test"} {
		t.Setenv("AWS_"+name, value)
	}
	store, err := Open("s3://bucket")
	require.NoError(t, err)
	return store
}

func TestStalledListingAndDeletionTimeOut(t *testing.T) {
	store := openTestBucket(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	store.(*bucket).requestTimeout = 50 * time.Millisecond
	_, err := store.ListObjects(t.Context())
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, store.DeleteObject(t.Context(), "name"), context.DeadlineExceeded)
}

func TestUpdateRefusesServiceThatIgnoresCondition(t *testing.T) {
	for _, ignoredHeader := range []string{"If-Match", "If-None-Match", ""} {
		store := openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Del(ignoredHeader)
			if request.Method == http.MethodGet {
				writer.WriteHeader(http.StatusNotFound)
			} else if request.URL.Path != "/bucket/manifest" && request.Header.Get("If-Match")+request.Header.Get("If-None-Match") != "" {
				writer.WriteHeader(http.StatusPreconditionFailed)
			}
		})
		err := store.UpdateObject(t.Context(), "manifest", func([]byte) ([]byte, error) { return []byte("content"), nil })
		if ignoredHeader == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "ignores "+ignoredHeader)
		}
	}
}
