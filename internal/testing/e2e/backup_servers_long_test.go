//go:build long

package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/datatools/bulk"
	"github.com/leasekv/leasekv/internal/datatools/importer"
	"github.com/leasekv/leasekv/internal/datatools/jsonlines"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// startServer runs a program from PATH in a new directory, until the test ends.
func startServer(t *testing.T, name, arguments string) {
	t.Helper()
	var output strings.Builder
	server := exec.CommandContext(t.Context(), name, strings.Fields(arguments)...)
	server.Dir, server.Stdout, server.Stderr = t.TempDir(), &output, &output
	server.Env = append(os.Environ(), "TMPDIR="+server.Dir) // SeaweedFS writes its logs there.
	require.NoError(t, server.Start(), "install valkey-server and seaweedfs, as .ci/run does")
	t.Cleanup(func() {
		if _ = server.Wait(); t.Failed() {
			t.Log(output.String())
		}
	})
}

func findFreePorts(t *testing.T, count int) (firstPort int) {
	t.Helper()
	firstPort, err := devcluster.FindFreeBasePort(count)
	require.NoError(t, err)
	return firstPort
}

func TestBackupInS3(t *testing.T) {
	port := findFreePorts(t, 8)
	address := fmt.Sprint("127.0.0.1:", port)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": "http://" + address, "AWS_REGION": "", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret", "AWS_SESSION_TOKEN": "",
	} {
		t.Setenv(name, value)
	}
	arguments := "server -dir=. -ip=127.0.0.1 -s3 -s3.port.iceberg=0 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=64 " +
		"-volume.max=32 -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3.localSocket=s3.sock"
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments += fmt.Sprintf(" -%[1]s.port=%[2]d -%[1]s.port.grpc=%[3]d", service, port+2*index, port+2*index+1)
	}
	startServer(t, "weed", arguments)
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewEnvAWS()})
	require.NoError(t, err)
	waitUntil(t, func() error { return client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) })

	checkObjectStore(t, "s3://backups/store")
	target := checkBackupRoundTrip(t, "s3://backups/cards/daily/")
	startDataCommand(t, target, "", "backup", "create", "--to", "s3://absent").requireFailure(t, "bucket does not exist")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	startDataCommand(t, target, "", "backup", "verify", "--from", "s3://backups/cards/daily").requireFailure(t, "signature")
}

func loadRedisLines(t *testing.T, client redis.Cmdable, lines []string) {
	t.Helper()
	waitUntil(t, func() error {
		pipeline := client.Pipeline()
		for _, line := range lines {
			record, err := jsonlines.ParseRecord([]byte(line))
			require.NoError(t, err)
			arguments := []any{"set", string(record.Key), record.Value} // One command, because a cluster client reorders those that it resends.
			if record.ExpiresAt != 0 {
				arguments = append(arguments, "PXAT", int64(record.ExpiresAt))
			}
			pipeline.Do(t.Context(), arguments...)
		}
		_, err := pipeline.Exec(t.Context())
		return err
	})
}

func TestImportFromValkeyWithTLS(t *testing.T) {
	target, port, lines := startOneSite(t, true), findFreePorts(t, 2), buildSampleLines(3000)
	startServer(t, "valkey-server", fmt.Sprintf("--bind 127.0.0.1 --port %d --tls-port %d --tls-cert-file %[3]s --tls-key-file %[3]s --tls-auth-clients no --requirepass secret",
		port, port+1, security.GetNodeCertificatePath(filepath.Dir(target.TLS.BundlePath), "a-0")))
	client := redis.NewClient(&redis.Options{Addr: fmt.Sprint("127.0.0.1:", port), Password: "secret"})
	defer client.Close()
	loadRedisLines(t, client, lines)
	ctx := t.Context()
	require.NoError(t, errors.Join(client.RPush(ctx, "profile", "a", "b").Err(), client.SetRange(ctx, "oversized", 1<<20, "x").Err(),
		client.Copy(ctx, "profile", "profile", 3, false).Err()))

	source := fmt.Sprint("rediss://127.0.0.1:", port+1)
	t.Setenv("REDISCLI_AUTH", "wrong")
	startDataCommand(t, target, "", "import", source, "--source-ca", target.TLS.BundlePath).requireFailure(t, "WRONGPASS")
	t.Setenv("REDISCLI_AUTH", "secret")
	startDataCommand(t, target, "", "import", source).requireFailure(t, "unknown authority")
	output := startDataCommand(t, target, "", "import", source, "--source-ca", target.TLS.BundlePath).requireFailure(t,
		`rejected key "profile": the type is "list"`, `rejected key "oversized": the value has 1048577 bytes`, `database "db3"`)
	require.Equal(t, "3002 records: 3000 loaded, 0 skipped (0 existing, 0 expired), 2 rejected\n", output)
	requireExport(t, target, lines...)

	// Redis 6 has only relative expiry times.
	require.NoError(t, errors.Join(client.FlushAll(ctx).Err(), client.Do(ctx, "ACL", "SETUSER", "default", "-pexpiretime").Err()))
	loadRedisLines(t, client, []string{formatRecordLine("relative", "1", distantExpiry)})
	runDataCommand(t, target, "import", "redis://"+client.Options().Addr)
	record, err := jsonlines.ParseRecord([]byte(runDataCommand(t, target, "export", "--match", "relative")))
	require.NoError(t, err)
	require.InDelta(t, distantExpiry+5000, int64(record.ExpiresAt), 5000)
}

func startValkeyCluster(t *testing.T) (primaries []*redis.Client) {
	port, ctx := findFreePorts(t, 4), t.Context()
	for index := range 2 {
		startServer(t, "valkey-server", fmt.Sprintf("--bind 127.0.0.1 --cluster-enabled yes --port %d --cluster-port %d", port+2*index, port+2*index+1))
		client := redis.NewClient(&redis.Options{Addr: fmt.Sprint("127.0.0.1:", port+2*index)})
		t.Cleanup(func() { require.NoError(t, client.Close()) })
		waitUntil(t, func() error { return client.Ping(ctx).Err() })
		require.NoError(t, client.ClusterAddSlotsRange(ctx, 8192*index, 8192*index+8191).Err())
		primaries = append(primaries, client)
	}
	require.NoError(t, primaries[1].Do(ctx, "CLUSTER", "MEET", "127.0.0.1", port, port+1).Err())
	return primaries
}

func TestImportFromValkeyClusterResumes(t *testing.T) {
	primaries, target, lines, ctx := startValkeyCluster(t), startFourSites(t), buildSampleLines(8000), t.Context()
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{primaries[0].Options().Addr}})
	defer client.Close()
	loadRedisLines(t, client, lines)
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	arguments := []string{"import", "redis://" + primaries[0].Options().Addr, "--checkpoint-file", checkpointPath}

	require.NoError(t, primaries[0].Do(ctx, "CLUSTER", "SETSLOT", 1, "MIGRATING", primaries[1].ClusterMyID(ctx).Val()).Err())
	startDataCommand(t, target, "", arguments...).requireFailure(t, "a slot is migrating")
	require.NoError(t, primaries[0].Do(ctx, "CLUSTER", "SETSLOT", 1, "STABLE").Err())

	coveredCount := interruptImport(t, target, arguments[1], checkpointPath, len(lines)/2)
	skippedCount := int64(len(lines)/2) - coveredCount
	require.Less(t, skippedCount, int64(2000))
	report := runJSONCommand[importer.Report](t, target, arguments...)
	require.Equal(t, importer.Counts{Total: 8000, Loaded: 8000 - skippedCount, Skipped: skippedCount}, report.Counts)
	require.NoFileExists(t, checkpointPath)
	requireExport(t, target, lines...)
}

// limitedWriter fails after remainingCount operations.
type limitedWriter struct {
	*bulk.Writer
	remainingCount int
}

func (w *limitedWriter) Submit(record changestream.Record, operation bulk.Operation) error {
	if w.remainingCount--; w.remainingCount < 0 {
		return os.ErrClosed
	}
	return w.Writer.Submit(record, operation)
}

// interruptImport loads writeCount keys, and returns how many of them the checkpoint file covers.
func interruptImport(t *testing.T, target *devcluster.Cluster, sourceURL, checkpointPath string, writeCount int) int64 {
	configuration, err := config.Load(target.GetConfigPath())
	require.NoError(t, err)
	options := changestream.Options{Config: configuration}
	client, err := changestream.Connect(t.Context(), options)
	require.NoError(t, err)
	writer, writerErr := bulk.Connect(t.Context(), options, 0)
	source, sourceErr := importer.NewRedisSource(sourceURL, "", nil, nil)
	checkpoint, checkpointErr := importer.OpenCheckpoint(t.Context(), checkpointPath, client, false)
	start, startErr := client.GetTransientCursor(t.Context())
	require.NoError(t, errors.Join(writerErr, sourceErr, checkpointErr, startErr))
	_, err = (&importer.Job{Source: source, Writer: &limitedWriter{writer, writeCount}, Checkpoint: checkpoint, Start: start, History: client}).Run(t.Context())
	require.ErrorIs(t, err, os.ErrClosed)
	return checkpoint.Counts.Total
}
