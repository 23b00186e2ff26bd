package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
)

func TestScriptsNeedNoLoading(t *testing.T) {
	t.Parallel()
	c, ctx, keys := connectClient(t, client.Options{Site: "edge"}), t.Context(), []string{createPrefix()}
	add := client.NewScript("return redis.call('HINCRBY', KEYS[1], 'spent', ARGV[1])").NewCall(keys, "2")
	createRead := func() client.Command { // No node has its source.
		return client.NewReadOnlyScript("return tonumber(redis.call('HGET', KEYS[1], 'spent')) --" + createPrefix()).NewCall(keys)
	}
	for range 2 {
		require.EqualValues(t, 2, getValue(c.RunCommand(ctx, add.WithID(keys[0]+"id", time.Minute))).Integer)
	}
	require.EqualValues(t, 2, getValue(c.RunCommand(ctx, createRead())).Integer)
	require.EqualValues(t, 2, getValue(c.RunPipeline(ctx, client.NewGetFields(keys[0], "spent"), createRead()))[1].Integer)
	require.EqualValues(t, 2, getValue(c.RunTransaction(ctx, createRead()))[0].Integer)
	require.EqualValues(t, 4, getValue(c.RunTransaction(ctx, add, createRead()))[1].Integer)
	require.Equal(t, "x", string(getValue(c.RunScript(ctx, client.NewScript("return ARGV[1]"), nil, "x")).Value))

	// Together these exceed the step limit of one transaction.
	results := getValue(c.RunPipeline(ctx, slices.Repeat([]client.Command{client.NewCommand("EVAL", "for i = 1, 4000 do end return 1", "1", keys[0])}, 100)...))
	require.EqualValues(t, 1, results[99].Integer)

	_, err := c.RunScript(ctx, client.NewScript("redis.call('DEL', KEYS[1]) return redis.error_reply('DECLINED by the script')"), keys)
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorContains(t, err, "DECLINED")
	require.EqualValues(t, 4, getValue(c.RunCommand(ctx, createRead())).Integer)
}
