package script

import (
	"math"

	"github.com/leasekv/leasekv/internal/redis/script/lua"
)

const (
	maxPackDepth   = 16 // As in lua-cmsgpack, a deeper table becomes nil.
	maxUnpackDepth = 1000
)

// Type bytes of MessagePack. Each sized type is followed by those of twice, four and eight times its width.
const (
	packedFixedMap    = 0x80
	packedFixedArray  = 0x90
	packedFixedString = 0xa0
	packedNil         = 0xc0
	packedFalse       = 0xc2
	packedTrue        = 0xc3
	packedFloat32     = 0xca
	packedFloat64     = 0xcb
	packedUint8       = 0xcc
	packedInt8        = 0xd0
	packedString8     = 0xd9
	packedArray16     = 0xdc
	packedMap16       = 0xde
	lowestFixedInt    = -32
)

func newMessagePackLibrary() *lua.Table {
	return lua.NewLibrary(map[string]lua.Builtin{
		"pack": func(s *lua.State, a lua.Arguments) lua.Value {
			s.CheckArgument(len(a) > 0, -1, "MessagePack pack needs input.")
			var buffer []byte
			for _, value := range a {
				buffer = appendPacked(s, buffer, value, 0)
			}
			return lua.WrapBytes(buffer)
		},
		"unpack": func(s *lua.State, a lua.Arguments) lua.Value {
			for u := (unpacker{s, a.RequireString(s, 0)}); u.rest != ""; {
				s.PushResults(u.readValue(0))
			}
			return lua.PushedResults
		},
	}, nil, nil)
}

// appendBigEndian appends the low size bytes of integer.
func appendBigEndian(buffer []byte, integer uint64, size int) []byte {
	for shift := 8 * (size - 1); shift >= 0; shift -= 8 {
		buffer = append(buffer, byte(integer>>shift))
	}
	return buffer
}

// extendSign interprets the low size bytes of integer as two's complement.
func extendSign(integer uint64, size int) int64 {
	shift := max(0, 64-8*size)
	return int64(integer) << shift >> shift
}

// appendSized appends integer with the first sufficient type from typeByte, whose width is size bytes.
func appendSized(buffer []byte, typeByte byte, size int, integer uint64) []byte {
	for integer>>(8*size) != 0 {
		typeByte, size = typeByte+1, 2*size
	}
	return appendBigEndian(append(buffer, typeByte), integer, size)
}

func appendPacked(s *lua.State, buffer []byte, value lua.Value, depth int) []byte {
	s.ChargeSteps(3)
	switch kind := value.GetKind(); {
	case kind == lua.KindBoolean && value.IsTrue():
		return append(buffer, packedTrue)
	case kind == lua.KindBoolean:
		return append(buffer, packedFalse)
	case kind == lua.KindNumber:
		return appendPackedNumber(buffer, value.GetNumber())
	case kind == lua.KindString:
		text := value.GetString()
		if len(text) < 32 {
			return s.AppendString(append(buffer, packedFixedString+byte(len(text))), text)
		}
		return s.AppendString(appendSized(buffer, packedString8, 1, uint64(len(text))), text)
	case kind == lua.KindTable && depth < maxPackDepth:
		return appendPackedTable(s, buffer, value.GetTable(), depth+1)
	}
	return append(buffer, packedNil)
}

func appendPackedNumber(buffer []byte, number float64) []byte {
	integer := lua.TruncateNumber(number)
	switch isInteger := float64(integer) == number; {
	case !isInteger && float64(float32(number)) == number:
		return appendBigEndian(append(buffer, packedFloat32), uint64(math.Float32bits(float32(number))), 4)
	case !isInteger:
		return appendBigEndian(append(buffer, packedFloat64), math.Float64bits(number), 8)
	case integer > math.MaxInt8:
		return appendSized(buffer, packedUint8, 1, uint64(integer))
	case integer >= lowestFixedInt:
		return append(buffer, byte(integer))
	}
	typeByte, size := byte(packedInt8), 1
	for extendSign(uint64(integer), size) != integer {
		typeByte, size = typeByte+1, 2*size
	}
	return appendBigEndian(append(buffer, typeByte), uint64(integer), size)
}

func appendPackedTable(s *lua.State, buffer []byte, table *lua.Table, depth int) []byte {
	count, largest, isArray := inspectKeys(s, table)
	fixedType, sizedType := byte(packedFixedMap), byte(packedMap16)
	if isArray = isArray && largest == float64(count); isArray {
		fixedType, sizedType = packedFixedArray, packedArray16
	}
	if count < 16 {
		buffer = append(buffer, fixedType+byte(count))
	} else {
		buffer = appendSized(buffer, sizedType, 2, uint64(count))
	}
	table.VisitPairs(s, func(key, value lua.Value) {
		if !isArray {
			buffer = appendPacked(s, buffer, key, depth)
		}
		buffer = appendPacked(s, buffer, value, depth)
	})
	return buffer
}

type unpacker struct {
	state *lua.State
	rest  string
}

func (u *unpacker) readBytes(size uint64) (data string) {
	if size > uint64(len(u.rest)) {
		u.state.RaiseError("Missing bytes in input.")
	}
	data, u.rest = u.rest[:size], u.rest[size:]
	return data
}

func (u *unpacker) readInteger(size uint64) uint64 { return parseInteger(u.readBytes(size), true) }

func (u *unpacker) readValue(depth int) lua.Value {
	u.state.ChargeSteps(2)
	typeByte := u.readBytes(1)[0]
	var variant byte
	isInFamily := func(first, count byte) bool {
		variant = typeByte - first
		return variant < count
	}
	switch {
	case int8(typeByte) >= lowestFixedInt:
		return lua.WrapNumber(int(int8(typeByte)))
	case typeByte == packedNil:
		return lua.Nil
	case typeByte == packedFalse || typeByte == packedTrue:
		return lua.WrapBoolean(typeByte == packedTrue)
	case typeByte == packedFloat32:
		return lua.WrapNumber(float64(math.Float32frombits(uint32(u.readInteger(4)))))
	case typeByte == packedFloat64:
		return lua.WrapNumber(math.Float64frombits(u.readInteger(8)))
	case isInFamily(packedUint8, 4):
		return lua.WrapNumber(int64(u.readInteger(1 << variant)))
	case isInFamily(packedInt8, 4):
		return lua.WrapNumber(extendSign(u.readInteger(1<<variant), 1<<variant))
	case isInFamily(packedFixedString, 32):
		return lua.WrapString(u.readBytes(uint64(variant)))
	case isInFamily(packedString8, 3):
		return lua.WrapString(u.readBytes(u.readInteger(1 << variant)))
	case isInFamily(packedFixedArray, 16):
		return u.readTable(uint64(variant), false, depth+1)
	case isInFamily(packedArray16, 2):
		return u.readTable(u.readInteger(2<<variant), false, depth+1)
	case isInFamily(packedFixedMap, 16):
		return u.readTable(uint64(variant), true, depth+1)
	case isInFamily(packedMap16, 2):
		return u.readTable(u.readInteger(2<<variant), true, depth+1)
	}
	u.state.RaiseError("Bad data format in input.")
	return lua.Nil
}

func (u *unpacker) readTable(count uint64, hasKeys bool, depth int) lua.Value {
	u.state.ChargeNesting(depth)
	if depth > maxUnpackDepth {
		u.state.RaiseError("input exceeds the limit of %d nested tables", maxUnpackDepth)
	}
	table := u.state.NewTable(0)
	for index := range count {
		key := lua.WrapNumber(index + 1)
		if hasKeys {
			key = u.readValue(depth)
		}
		table.SetValue(u.state, key, u.readValue(depth))
	}
	return lua.WrapTable(table)
}
