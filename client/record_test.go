package client_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
)

func skipAtEarlierRelease(t *testing.T) {
	if os.Getenv("NODE_BINARY") != "" {
		t.Skip("the nodes may lack deduplication records")
	}
}

func TestCallLeavesNoKeyWithItsReply(t *testing.T) {
	skipAtEarlierRelease(t)
	t.Parallel()
	c, ctx, key := connectClient(t, client.Options{}), t.Context(), createPrefix()
	require.NoError(t, c.Set(ctx, key, []byte("secret"), 0))
	require.Equal(t, "secret", string(getValue(c.RunCommand(ctx, client.NewCommand("GETDEL", key))).Value))
	for cursor, isFirst := "0", true; isFirst || cursor != "0"; isFirst = false { // ScanKeys would omit an ID key.
		page := getValue(c.RunCommand(ctx, client.NewCommand("SCAN", cursor, "COUNT", "1000")))
		for _, element := range page.Elements[1].Elements {
			require.False(t, strings.HasPrefix(string(element.Value), key) || strings.HasPrefix(string(element.Value), "\x00"), "%q", element.Value)
		}
		cursor = string(page.Elements[0].Value)
	}
}

func TestRecordIsNotCounted(t *testing.T) {
	skipAtEarlierRelease(t)
	c, ctx := connectClient(t, client.Options{}), t.Context()
	before := getValue(c.RunCommand(ctx, client.NewCommand("DBSIZE"))).Integer
	require.Zero(t, getValue(c.Delete(ctx, createPrefix())))
	require.LessOrEqual(t, getValue(c.RunCommand(ctx, client.NewCommand("DBSIZE"))).Integer, before, "keys of other tests may expire")
}

func TestUserWithRequireOnceNeedsNoPatternForRecords(t *testing.T) {
	skipAtEarlierRelease(t)
	c, ctx, prefix := connectNewUser(t, "--role read-write --keys *:freeze --keys *:spent --write-keys *:spent --set require_once"), t.Context(), createPrefix()
	require.NoError(t, c.Set(ctx, prefix+":spent", []byte("1"), 0))
	debit := client.NewScript("return redis.call('EXISTS', KEYS[1]) + redis.call('INCR', KEYS[2])")
	require.EqualValues(t, 2, getValue(c.RunScript(ctx, debit, []string{prefix + ":freeze", prefix + ":spent"})).Integer)
	require.ErrorIs(t, c.Set(ctx, prefix+":freeze", nil, 0), client.ErrRefused)
}

// With NODE_BINARY, this covers a cluster without deduplication records.
func TestChangeStreamHasEachWriteOfAPipeline(t *testing.T) {
	t.Parallel()
	c, ctx, prefix := connectClient(t, client.Options{}), t.Context(), createPrefix()
	spent, freeze, end := prefix+"spent", prefix+"freeze", prefix+"end"
	cursor, errDone := getValue(c.GetCursor(ctx)), errors.New("done")
	getValue(c.RunPipeline(ctx, client.NewIncrement(spent, 1), client.NewIncrement(spent, 1), client.NewSet(freeze, []byte("a"), 0), client.NewDelete(freeze)))
	getValue(c.RunPipeline(ctx, client.NewSet(freeze, []byte("b"), 0), client.NewSet(freeze, []byte("c"), 0))) // Plain writes.
	getValue(c.RunTransaction(ctx, client.NewIncrement(spent, 1), client.NewIncrement(spent, 1), client.NewSet(end, nil, 0)))
	var writes []string
	lastIndexes := map[string]uint64{}
	require.ErrorIs(t, c.FollowChanges(ctx, cursor, client.ChangeConsumer{Pattern: prefix + "*", HandleChanges: func(changes []client.Change) error {
		for _, change := range changes {
			assert.Greater(t, change.Index, lastIndexes[change.Key])
			writes, lastIndexes[change.Key] = append(writes, fmt.Sprintf("%s=%s", change.Key[len(prefix):], change.Value)), change.Index
		}
		if lastIndexes[end] != 0 {
			return errDone
		}
		return nil
	}}), errDone)
	assert.ElementsMatch(t, []string{"spent=2", "freeze=a"}, writes[1:3])
	assert.Equal(t, []string{"spent=1", "freeze=", "freeze=b", "freeze=c", "spent=4", "end="}, append(writes[:1:1], writes[3:]...))
}
