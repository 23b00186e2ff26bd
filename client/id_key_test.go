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

func TestOnlyServerLimitsConcernIDKey(t *testing.T) {
	for reply, expected := range map[string]bool{
		"-ERR key size 4097 exceeds the limit of 4096\r\n":                                      true,
		"-ERR count of keys in one slot 1025 exceeds the limit of 1024\r\n":                     true,
		"-ERR size of the reply record of ONCE 3000051 exceeds the limit of 1048576\r\n":        true,
		"-ERR total size of the values of the command's keys exceeds the limit of 16777216\r\n": true,
		"-DECLINED the purchase exceeds the limit\r\n":                                          false,
		"-ERR amount 500 exceeds the limit of 300\r\n":                                          false,
		"-ERR hash size 1048583 exceeds the limit of 1048576 script: on @user_script:1.\r\n":    false,
	} {
		require.Equal(t, expected, mayConcernIDKey([]byte(reply)), reply)
	}
}
