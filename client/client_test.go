package client_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
)

func TestTypedCalls(t *testing.T) {
	t.Parallel()
	c, ctx, key := connectClient(t, client.Options{Site: "edge"}), t.Context(), createPrefix()
	require.Nil(t, getValue(c.Get(ctx, key)))
	require.True(t, getValue(c.SetIfAbsent(ctx, key, nil, time.Hour)))
	require.False(t, getValue(c.SetIfAbsent(ctx, key, []byte("a"), 0)))
	require.Equal(t, [][]byte{{}, nil}, getValue(c.GetMany(ctx, key, key+"absent")))
	require.Equal(t, [][]byte{nil, {}, {}}, getValue(c.GetMany(ctx, createPrefix(), key, key)))
	require.Empty(t, getValue(c.GetMany(ctx)))
	for _, expected := range []time.Time{time.UnixMilli(4e12), {}} {
		require.True(t, getValue(c.SetExpiry(ctx, key, expected)))
		expiresAt, exists, err := c.GetExpiry(ctx, key)
		require.Equal(t, []any{expected, true, nil}, []any{expiresAt, exists, err})
	}
	require.False(t, getValue(c.CompareAndSet(ctx, key, []byte("a"), []byte("5"), 0)))
	require.True(t, getValue(c.CompareAndSet(ctx, key, nil, []byte("5"), 0)))
	require.EqualValues(t, 7, getValue(c.Increment(ctx, key, 2)))
	for _, expected := range []bool{true, false} {
		total, isAdded, err := c.IncrementUpTo(ctx, key, 3, 10, time.Hour)
		require.Equal(t, []any{int64(10), expected, nil}, []any{total, isAdded, err})
	}
	require.False(t, getValue(c.CompareAndDelete(ctx, key, []byte("7"))))
	require.True(t, getValue(c.CompareAndDelete(ctx, key, []byte("10"))))
	require.NoError(t, c.Set(ctx, key, []byte("\x00\r\n"), 0))
	require.Equal(t, []byte("\x00\r\n"), getValue(c.Get(ctx, key)))
	var keys []string
	for found, err := range c.ScanKeys(ctx, key+"*") {
		keys = append(keys, getValue(found, err))
	}
	require.Equal(t, []string{key}, keys, "ID keys are omitted")
	require.Equal(t, 1, getValue(c.Delete(ctx, createPrefix(), key)))
}

func TestLargestKeyAndValueWorkWithoutSpaceForOnce(t *testing.T) {
	t.Parallel()
	c, ctx, prefix, value := connectClient(t, client.Options{}), t.Context(), createPrefix(), make([]byte, 1<<20)
	require.EqualValues(t, 1, getValue(c.Increment(ctx, prefix+strings.Repeat("k", 4096-len(prefix)), 1)))
	require.NoError(t, c.Set(ctx, prefix, value, 0))
	require.Equal(t, value, getValue(c.RunCommand(ctx, client.NewCommand("getdel", prefix))).Value)
}

func TestTransactionReturnsLargestValue(t *testing.T) {
	t.Parallel()
	c, ctx, key, value := connectClient(t, client.Options{}), t.Context(), createPrefix(), make([]byte, 1<<20)
	commands := []client.Command{client.NewSet(key, value, 0), client.NewCommand("GETDEL", key)}
	results := getValue(c.RunWatchedTransaction(ctx, []string{key}, func() ([]client.Command, error) { return commands, nil }))
	require.Equal(t, value, results[1].Value)
	results, _ = c.RunTransaction(ctx, commands...) // The results have each command's error.
	require.Len(t, results, 2)
	require.NoError(t, results[0].Err)
	require.NoError(t, results[1].Err)
	require.Equal(t, value, results[1].Value)
}

func TestInvalidCommandIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	c, key := connectClient(t, client.Options{}), createPrefix()
	require.NoError(t, c.Set(t.Context(), key, []byte("text"), 0))
	for expected, command := range map[string]client.Command{
		"is empty":                  {},
		"not an integer":            client.NewIncrement(key, 1),
		"timeToLive is -1s":         client.NewSet(key, nil, -time.Second),
		"value size":                client.NewSet(key, make([]byte, 2<<20), 0),
		"request size":              client.NewSet(key, make([]byte, 16<<20), 0),
		"has no key":                client.NewDelete(),
		"unknown command":           client.NewCommand("FROBNICATE"),
		"wrong number of arguments": client.NewCommand("SET"),
		"expected a data command":   client.NewCommand("MULTI"),
		"CROSSSLOT":                 client.NewCommand("ONCE", "other", "60", "DEL", key),
		"expected a write command":  client.NewGet(key).WithID(key+"id", time.Hour),
	} {
		_, err := c.RunCommand(t.Context(), command)
		require.ErrorIs(t, err, client.ErrRefused)
		require.ErrorContains(t, err, expected)
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, c.Set(canceled, key, nil, 0), client.ErrRefused)
	require.Equal(t, []byte("text"), getValue(c.Get(t.Context(), key)))
}

func TestPipelineKeepsTheOrderOfEachKey(t *testing.T) {
	t.Parallel()
	const roundCount = 300
	c, keys := connectClient(t, client.Options{}), []string{createPrefix(), createPrefix(), createPrefix()}
	var commands []client.Command
	var expected []client.Result
	for range 2 {
		for round := range int64(roundCount) {
			for _, key := range keys {
				commands = append(commands, client.NewIncrement(key, 1), client.NewGet(key), client.NewGet(createPrefix()))
				expected = append(expected, client.Result{Integer: round + 1}, client.Result{Value: fmt.Append(nil, round+1)}, client.Result{IsNull: true})
			}
		}
		commands, expected = append(commands, client.NewDelete(keys...)), append(expected, client.Result{Integer: 3})
	}
	require.Equal(t, expected, getValue(c.RunPipeline(t.Context(), commands...)))
}

func TestPartialFailureIsNotReportedAsARefusal(t *testing.T) {
	t.Parallel()
	c, key := connectClient(t, client.Options{}), createPrefix()
	for _, run := range []func(context.Context, ...client.Command) ([]client.Result, error){c.RunPipeline, c.RunTransaction} {
		results, err := run(t.Context(), client.NewSet(key, []byte("text"), 0), client.NewIncrement(key, 1))
		require.ErrorContains(t, err, "index 1")
		require.NotErrorIs(t, err, client.ErrRefused)
		require.NoError(t, results[0].Err)
		require.ErrorIs(t, results[1].Err, client.ErrRefused)
		require.Equal(t, []client.Result{{Value: []byte("text")}, {Integer: 4}}, getValue(run(t.Context(), client.NewGet(key), client.NewCommand("STRLEN", key))))
	}
}

func TestWatchedTransactionReportsOnlyItsOwnConflicts(t *testing.T) {
	t.Parallel()
	c, ctx, key, errAbandoned := connectClient(t, client.Options{}), t.Context(), createPrefix(), errors.New("abandoned")
	run := func(isKeyWritten bool, prepareErr error) error {
		_, err := c.RunWatchedTransaction(ctx, []string{key}, func() ([]client.Command, error) {
			if isKeyWritten {
				getValue(c.Increment(ctx, key, 1))
			}
			return []client.Command{client.NewIncrement(key, 100)}, prepareErr
		})
		return err
	}
	require.ErrorIs(t, run(true, nil), client.ErrConflict)
	require.ErrorIs(t, run(true, errAbandoned), errAbandoned)
	require.NoError(t, run(false, nil))
	require.Equal(t, []byte("102"), getValue(c.Get(ctx, key)))
}

func runUserCommand(t *testing.T, arguments ...string) {
	output, err := exec.Command(executable, slices.Concat([]string{"user"}, arguments, []string{"--config", configPath})...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func connectNewUser(t *testing.T, flags string) *client.Client {
	name := "user-" + strings.ToLower(rand.Text())
	runUserCommand(t, append([]string{"add", name}, strings.Fields(flags)...)...)
	return connectClient(t, client.Options{UserName: name})
}

func TestRestrictedUsersNeedNoSetting(t *testing.T) {
	for _, flags := range []string{"--keys *:total", "--set require_once --set require_deadline"} {
		c, key := connectNewUser(t, "--role read-write "+flags), createPrefix()+":total"
		getValue(c.RunWatchedTransaction(t.Context(), []string{key}, func() ([]client.Command, error) {
			return []client.Command{client.NewIncrement(key, 1)}, nil
		}))
		getValue(c.RunTransaction(t.Context(), client.NewIncrement(key, 1), client.NewIncrement(key, 1)))
		require.EqualValues(t, 4, getValue(c.Increment(t.Context(), key, 1)), flags)
		require.NoError(t, c.Set(t.Context(), key, nil, 0), flags)
	}
	_, err := connectClient(t, client.Options{UserName: "edge-reader"}).Increment(t.Context(), "k", 1)
	require.ErrorIs(t, err, client.ErrRefused)
	serverErr, _ := errors.AsType[client.ServerError](err)
	require.Regexp(t, "^NOPERM", string(serverErr))
}

func TestConnectNamesCause(t *testing.T) {
	t.Parallel()
	addresses := []string{sharedCluster.Nodes[0].ClientAddress}
	for expected, options := range map[string]client.Options{
		"exactly one":       {},
		"at most one":       {ConfigPath: configPath, IsHighPriority: true, IsLowPriority: true},
		"no such file":      {ConfigPath: configPath + ".absent"},
		`site "z"`:          {ConfigPath: configPath, Site: "z"},
		"WRONGPASS":         {ConfigPath: configPath, Password: "wrong"},
		`user "nobody"`:     {ConfigPath: configPath, UserName: "nobody"},
		"without TLS":       {Addresses: addresses, Password: "secret"},
		"may require TLS":   {Addresses: addresses},
		"unknown authority": {Addresses: addresses, TLSConfig: &tls.Config{RootCAs: x509.NewCertPool()}},
	} {
		_, err := client.Connect(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}

func TestChangeStreamResumesFromASavedCursor(t *testing.T) {
	t.Parallel()
	access, ctx, key := getValue(sharedCluster.LoadClientAccess("app")), t.Context(), createPrefix()
	clients := []*client.Client{
		connectClient(t, client.Options{}),
		connectClient(t, client.Options{Addresses: []string{sharedCluster.Nodes[0].ClientAddress}, TLSConfig: access.TLSConfig, Password: access.Password}),
	}
	cursor, errSaved := getValue(clients[0].GetCursor(ctx)), errors.New("saved")
	for index, c := range clients {
		getValue(c.RunCommand(ctx, []client.Command{client.NewIncrement(key, 1), client.NewDelete(key)}[index]))
		var changes []client.Change
		require.ErrorIs(t, c.FollowChanges(ctx, cursor, client.ChangeConsumer{
			Pattern:       key + "*",
			HandleChanges: func(added []client.Change) error { changes = append(changes, added...); return nil },
			SaveCursor: func(saved client.Cursor) error {
				if cursor = saved; len(changes) > 0 {
					return errSaved
				}
				return nil
			},
		}), errSaved)
		require.Len(t, changes, 1)
		require.Equal(t, []any{key, [][]byte{[]byte("1"), nil}[index], "app"}, []any{changes[0].Key, changes[0].Value, changes[0].UserName})
	}
}

func TestCloseEndsTheChangeStream(t *testing.T) {
	t.Parallel()
	c, key := connectClient(t, client.Options{}), createPrefix()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	cursor := getValue(c.GetCursor(ctx))
	require.NoError(t, c.Set(ctx, key, nil, 0))
	require.ErrorIs(t, c.FollowChanges(ctx, cursor, client.ChangeConsumer{
		Pattern: key, HandleChanges: func([]client.Change) error { c.Close(); return nil },
	}), client.ErrClosed)
	require.NoError(t, ctx.Err())
	_, err := c.GetCursor(ctx)
	require.ErrorIs(t, err, client.ErrClosed)
}

func TestUserWithRequireOnceDeletesKeysOfSeveralHashTags(t *testing.T) {
	writer, keys := connectClient(t, client.Options{}), []string{"own:" + createPrefix(), "own:" + createPrefix(), "own:" + createPrefix()}
	for _, key := range keys {
		require.NoError(t, writer.Set(t.Context(), key, nil, 0))
	}
	c := connectNewUser(t, "--role read-write --keys own:* --set require_once")
	require.Equal(t, 2, getValue(c.Delete(t.Context(), keys[0], keys[1], keys[0])))
	_, err := c.Delete(t.Context(), keys[2], createPrefix())
	require.Error(t, err)
	require.Equal(t, getValue(c.Get(t.Context(), keys[2])) != nil, errors.Is(err, client.ErrRefused), err)
}

func TestPipelineSplitsBatchThatExceedsALimit(t *testing.T) {
	c, ctx, prefix := connectClient(t, client.Options{IsLowPriority: true}), t.Context(), createPrefix()
	var sets, deletes []client.Command
	for index := range 17 {
		key := fmt.Sprint(prefix, index)
		sets, deletes = append(sets, client.NewSet(key, make([]byte, 1<<20), 0)), append(deletes, client.NewDelete(key))
	}
	getValue(c.RunPipeline(ctx, sets...))
	require.Equal(t, slices.Repeat([]client.Result{{Integer: 1}}, len(deletes)), getValue(c.RunPipeline(ctx, deletes...)))
}

func TestWriteOfRemovedUserIsRefused(t *testing.T) {
	name := "user-" + strings.ToLower(rand.Text())
	runUserCommand(t, "add", name, "--role", "read-write")
	c, key := connectClient(t, client.Options{UserName: name}), createPrefix()
	getValue(c.Increment(t.Context(), key, 1))
	runUserCommand(t, "remove", name)
	var err error
	for err == nil {
		err = c.Set(t.Context(), key, nil, 0)
	}
	require.ErrorIs(t, err, client.ErrRefused)
}
