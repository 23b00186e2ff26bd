package client_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
)

func TestHashCallsAndTheirChanges(t *testing.T) {
	t.Parallel()
	c, ctx, key := connectClient(t, client.Options{Site: "edge"}), t.Context(), createPrefix()
	cursor, fields := getValue(c.GetCursor(ctx)), map[string][]byte{"spent": []byte("5"), "note": {}}
	require.Empty(t, getValue(c.GetHash(ctx, key)))
	require.Equal(t, 2, getValue(c.SetFields(ctx, key, fields)))
	require.Equal(t, fields, getValue(c.GetHash(ctx, key)))
	require.EqualValues(t, 7, getValue(c.IncrementField(ctx, key, "spent", 2)))
	require.Equal(t, [][]byte{[]byte("7"), nil, {}}, getValue(c.GetFields(ctx, key, "spent", "absent", "note")))
	require.Equal(t, 1, getValue(c.DeleteFields(ctx, key, "note", "absent")))
	_, err := c.Get(ctx, key)
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorContains(t, err, "WRONGTYPE")

	var first client.Change
	require.ErrorIs(t, c.FollowChanges(ctx, cursor, client.ChangeConsumer{
		Pattern: key, HandleChanges: func(changes []client.Change) error { first = changes[0]; return io.EOF },
	}), io.EOF)
	require.Equal(t, fields, first.Fields)
	require.Nil(t, first.Value)
}
