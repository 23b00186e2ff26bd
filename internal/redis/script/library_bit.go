package script

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/leasekv/leasekv/internal/redis/script/lua"
)

// newBitLibrary returns LuaBitOp, whose results are signed 32-bit integers.
func newBitLibrary() *lua.Table {
	builtins := map[string]lua.Builtin{"tohex": formatHex}
	for name, compute := range map[string]func(uint32) uint32{
		"bnot":  func(x uint32) uint32 { return ^x },
		"bswap": bits.ReverseBytes32,
		"tobit": func(x uint32) uint32 { return x },
	} {
		builtins[name] = func(s *lua.State, a lua.Arguments) lua.Value {
			return lua.WrapNumber(int32(compute(requireBits(s, a, 0))))
		}
	}
	for name, combine := range map[string]func(x, y uint32) uint32{
		"band": func(x, y uint32) uint32 { return x & y },
		"bor":  func(x, y uint32) uint32 { return x | y },
		"bxor": func(x, y uint32) uint32 { return x ^ y },
	} {
		builtins[name] = func(s *lua.State, a lua.Arguments) lua.Value {
			result := requireBits(s, a, 0)
			for index := len(a) - 1; index > 0; index-- {
				result = combine(result, requireBits(s, a, index))
			}
			return lua.WrapNumber(int32(result))
		}
	}
	for name, shift := range map[string]func(x uint32, count int) uint32{
		"arshift": func(x uint32, count int) uint32 { return uint32(int32(x) >> count) },
		"lshift":  func(x uint32, count int) uint32 { return x << count },
		"rol":     bits.RotateLeft32,
		"ror":     func(x uint32, count int) uint32 { return bits.RotateLeft32(x, -count) },
		"rshift":  func(x uint32, count int) uint32 { return x >> count },
	} {
		builtins[name] = func(s *lua.State, a lua.Arguments) lua.Value {
			return lua.WrapNumber(int32(shift(requireBits(s, a, 0), int(requireBits(s, a, 1)%32))))
		}
	}
	return lua.NewLibrary(builtins, nil, nil)
}

// requireBits rounds an argument as LuaBitOp does: the addition moves its integer part to the low bits of the mantissa.
func requireBits(s *lua.State, a lua.Arguments, index int) uint32 {
	return uint32(math.Float64bits(a.RequireNumber(s, index) + (1<<52 + 1<<51)))
}

func formatHex(s *lua.State, a lua.Arguments) lua.Value {
	const maxDigitCount = 8
	value, digitCount, format := requireBits(s, a, 0), maxDigitCount, "%08x"
	if len(a) > 1 {
		digitCount = int(int32(requireBits(s, a, 1)))
	}
	if digitCount < 0 {
		digitCount, format = -digitCount, "%08X"
	}
	s.ChargeSteps(maxDigitCount)
	return lua.WrapString(fmt.Sprintf(format, value)[max(0, maxDigitCount-digitCount):])
}
