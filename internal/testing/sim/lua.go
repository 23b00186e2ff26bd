package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasekv/leasekv/internal/testing/model"
)

// luaCommandInterval is the number of drawn commands for each that runs in a Lua script.
const luaCommandInterval = 4

// wrapInLuaScript replaces the only command of the operation by a script with the same effect and reply.
func (o *operation) wrapInLuaScript() {
	wrapped, prefixLength := o.getLastCommand(), chooseValue(o.isOnce(), len(strings.Fields("ONCE id-key seconds")), 0)
	header := [][]byte{
		[]byte(chooseValue(wrapped.Effect == model.NoEffect, "EVAL_RO", "EVAL")), []byte("return redis.pcall(unpack(ARGV))"), fmt.Append(nil, len(wrapped.Keys)),
	}
	for _, keyIndex := range wrapped.Keys {
		header = append(header, o.slot.keys[keyIndex].name)
	}
	wrapped.arguments = slices.Insert(wrapped.arguments, prefixLength, header...)
}
