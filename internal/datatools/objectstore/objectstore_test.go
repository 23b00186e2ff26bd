package objectstore

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenNamesCause(t *testing.T) {
	for _, name := range []string{"REGION", "DEFAULT_REGION", "ENDPOINT_URL_S3", "ACCESS_KEY", "ACCESS_KEY_ID", "SECRET_KEY", "SECRET_ACCESS_KEY"} {
		t.Setenv("AWS_"+name, "")
	}
	for _, name := range []string{"AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"} {
		t.Setenv(name, filepath.Join(t.TempDir(), "absent"))
	}
	for _, test := range []struct{ location, endpoint, expected string }{
		{"", "", "the location is empty"},
		{"gs://bucket", "", `scheme "gs"`},
		{"s3://127.0.0.1:9000/bucket", "", "the endpoint belongs in AWS_ENDPOINT_URL"},
		{"s3://bucket", "", "needs AWS_REGION"},
		{"s3://bucket", "127.0.0.1:9000", "expected http[s]://HOST[:PORT]"},
		{"s3://bucket", "http://127.0.0.1:9000", "needs AWS_ACCESS_KEY_ID"},
	} {
		t.Setenv("AWS_ENDPOINT_URL", test.endpoint)
		_, err := Open(test.location)
		require.ErrorContains(t, err, test.expected)
	}
}
