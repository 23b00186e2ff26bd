package e2e

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func TestScriptEffectsInChangesBackupAndExport(t *testing.T) {
	t.Parallel()
	cluster, location, ctx := startOneSite(t, false), t.TempDir(), t.Context()
	client, keys := connectToNode(t, cluster, "a-0"), []string{"{card}spent", "{card}last"}
	debit := redis.NewScript(`redis.call('SET', KEYS[2], ARGV[1]) redis.call('HINCRBY', KEYS[1], 'day', 1) return redis.call('HINCRBY', KEYS[1], 'day', ARGV[1])`)
	changes := startChanges(t, cluster)
	require.ErrorContains(t, debit.Run(ctx, client, keys, "text").Err(), "not an integer")
	require.NoError(t, debit.Run(ctx, client, keys, 5).Err())
	changes.requireChange(`{"fields":{"day":"6"},"key":"{card}spent","user":null}`)
	changes.requireChange(`{"key":"{card}last","user":null,"value":"5"}`)
	changes.stopProcess()

	runDataCommand(t, cluster, "backup", "create", "--to", location)
	require.NoError(t, debit.Run(ctx, client, keys, 7).Err())
	runDataCommand(t, cluster, "restore", "--from", location, "--overwrite")
	requireExport(t, cluster, `{"key":"{card}spent","fields":{"day":"6"}}`+"\n", `{"key":"{card}last","value":"5"}`+"\n")
}

// The leader refuses the scripts that exceed its budget, and the connection resubmits them.
func TestBulkPipelineOfLongScriptsRunsEachOnceAndInOrder(t *testing.T) {
	t.Parallel()
	ctx, connection := t.Context(), connectToNode(t, startOneSite(t, false), "a-0").WithTimeout(2*time.Minute).Conn()
	defer func() { require.NoError(t, connection.Close()) }()
	require.NoError(t, connection.Do(ctx, "CLIENT", "PRIORITY", "LOW").Err())
	results, err := connection.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
		for range 100 {
			pipeline.Eval(ctx, "for i = 1, 150000 do end return redis.call('INCR', KEYS[1])", []string{"bulk"})
		}
		return nil
	})
	require.NoError(t, err)
	for index, result := range results {
		require.EqualValues(t, index+1, result.(*redis.Cmd).Val())
	}
}
