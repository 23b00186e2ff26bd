package client

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIDKeyIsNewAndHasTheSlotAndPrefixOfItsKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		var key string
		for range random.IntN(8) {
			key += []string{"{", "}", "a", "\x00", string([]byte{byte(random.Uint32())})}[random.IntN(5)]
		}
		idKey := createIDKey(key)
		require.Equal(t, hashSlot(key), hashSlot(idKey), "%q", idKey)
		require.True(t, strings.HasPrefix(idKey, key) && isIDKey(idKey) && !isIDKey(key), "%q", idKey)
		require.NotEqual(t, idKey, createIDKey(key))
	}
}
