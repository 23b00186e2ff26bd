package script

import (
	"math"
	"slices"
	"strings"

	"github.com/leasekv/leasekv/internal/redis/script/lua"
)

const maxIntegerSize, nativeAlignment = 32, 8

// newStructLibrary returns the library struct, with the sizes and byte order of x86-64.
func newStructLibrary() *lua.Table {
	return lua.NewLibrary(map[string]lua.Builtin{"pack": packStruct, "size": computeStructSize, "unpack": unpackStruct}, nil, nil)
}

// structFormat iterates over the fields of a format string.
type structFormat struct {
	state       *lua.State
	rest        string
	isBigEndian bool
	alignment   int

	// The current field.
	option            byte
	size, paddingSize int
}

func newStructFormat(s *lua.State, a lua.Arguments) structFormat {
	return structFormat{state: s, rest: a.RequireString(s, 0), alignment: 1}
}

func (f *structFormat) readCount(defaultCount int) int {
	count := -1
	for ; f.rest != "" && f.rest[0] >= '0' && f.rest[0] <= '9'; f.rest = f.rest[1:] {
		f.state.ChargeSteps(1)
		if count = max(count, 0)*10 + int(f.rest[0]-'0'); count > math.MaxInt32 {
			f.state.RaiseError("integral size overflow")
		}
	}
	if count < 0 {
		return defaultCount
	}
	return count
}

// readField advances to the next field, which follows offset bytes of data. It returns false at the end.
func (f *structFormat) readField(offset int) bool {
	for f.rest != "" && f.rest[0] != 0 {
		f.state.ChargeSteps(3)
		switch f.option, f.rest = f.rest[0], f.rest[1:]; f.option {
		case ' ':
			continue
		case '<', '>':
			f.isBigEndian = f.option == '>'
			continue
		case '!':
			if f.alignment = f.readCount(nativeAlignment); f.alignment == 0 || f.alignment&(f.alignment-1) != 0 {
				f.state.RaiseError("alignment %d is not a power of 2", f.alignment)
			}
			continue
		case 's':
			f.size = 0
		case 'b', 'B', 'x':
			f.size = 1
		case 'h', 'H':
			f.size = 2
		case 'f':
			f.size = 4
		case 'l', 'L', 'T', 'd':
			f.size = 8
		case 'c':
			f.size = f.readCount(1)
		case 'i', 'I':
			if f.size = f.readCount(4); f.size > maxIntegerSize {
				f.state.RaiseError("integral size %d is larger than limit of %d", f.size, maxIntegerSize)
			}
		default:
			f.state.CheckArgument(false, 0, "invalid format option '"+string([]byte{f.option})+"'")
		}
		if f.paddingSize = 0; f.size > 0 && f.option != 'c' {
			mask := min(f.size, f.alignment) - 1
			f.paddingSize = (mask + 1 - offset&mask) & mask
		}
		return true
	}
	return false
}

func computeStructSize(s *lua.State, a lua.Arguments) lua.Value {
	size := 0
	for f := newStructFormat(s, a); f.readField(size); size += f.paddingSize + f.size {
		s.CheckArgument(f.option != 's', 0, "option 's' has no fixed size")
		s.CheckArgument(f.option != 'c' || f.size > 0, 0, "option 'c0' has no fixed size")
	}
	return lua.WrapNumber(size)
}

func packStruct(s *lua.State, a lua.Arguments) lua.Value {
	var buffer []byte
	for f, index := newStructFormat(s, a), 1; f.readField(len(buffer)); {
		buffer = append(buffer, make([]byte, f.paddingSize)...)
		switch f.option {
		case 'x':
			buffer = append(buffer, 0)
			continue
		case 's':
			buffer = append(s.AppendString(buffer, a.RequireString(s, index)), 0)
		case 'c':
			text := a.RequireString(s, index)
			if s.CheckArgument(len(text) >= f.size, index+1, "string too short"); f.size > 0 {
				text = text[:f.size]
			}
			buffer = s.AppendString(buffer, text)
		default:
			buffer = f.appendNumber(buffer, a.RequireNumber(s, index))
		}
		index++
	}
	return lua.WrapBytes(buffer)
}

func (f *structFormat) appendNumber(buffer []byte, number float64) []byte {
	bits := lua.TruncateToUnsigned(number)
	switch f.option {
	case 'f':
		bits = uint64(math.Float32bits(float32(number)))
	case 'd':
		bits = math.Float64bits(number)
	}
	if buffer = appendBigEndian(buffer, bits, f.size); !f.isBigEndian {
		slices.Reverse(buffer[len(buffer)-f.size:])
	}
	return buffer
}

// parseInteger returns the low 64 bits of an unsigned integer.
func parseInteger(data string, isBigEndian bool) (integer uint64) {
	for index := range len(data) {
		if !isBigEndian {
			index = len(data) - 1 - index
		}
		integer = integer<<8 | uint64(data[index])
	}
	return integer
}

func (f *structFormat) parseNumber(data string) lua.Value {
	bits := parseInteger(data, f.isBigEndian)
	switch f.option {
	case 'f':
		return lua.WrapNumber(float64(math.Float32frombits(uint32(bits))))
	case 'd':
		return lua.WrapNumber(math.Float64frombits(bits))
	case 'b', 'h', 'i', 'l':
		return lua.WrapNumber(extendSign(bits, len(data)))
	}
	return lua.WrapNumber(bits)
}

func unpackStruct(s *lua.State, a lua.Arguments) lua.Value {
	f, data, offset := newStructFormat(s, a), a.RequireString(s, 1), a.GetOptionalInteger(s, 2, 1)-1
	s.CheckArgument(offset >= 0, 2, "offset must be 1 or greater")
	var results []lua.Value
	for ; f.readField(offset); offset += f.size {
		s.ChargeSteps(3)
		offset += f.paddingSize
		s.CheckArgument(offset+f.size <= len(data), 1, "data string too short")
		switch f.option {
		case 'x':
		case 's':
			text, _, isTerminated := strings.Cut(data[offset:], "\x00")
			if s.ChargeBytes(len(text)); !isTerminated {
				s.RaiseError("unfinished string in data")
			}
			results, f.size = append(results, lua.WrapString(text)), len(text)+1
		case 'c':
			if f.size == 0 {
				size, isNumber := s.ConvertToNumber(lua.Arguments(results).GetValue(max(0, len(results)-1)))
				if !isNumber {
					s.RaiseError("format 'c0' needs a previous size")
				}
				results, f.size = results[:len(results)-1], int(lua.TruncateToUnsigned(size))
				s.CheckArgument(f.size >= 0 && f.size <= len(data)-offset, 1, "data string too short")
			}
			results = append(results, lua.WrapString(data[offset:offset+f.size]))
		default:
			results = append(results, f.parseNumber(data[offset:offset+f.size]))
		}
	}
	return s.PushResults(append(results, lua.WrapNumber(offset+1))...)
}
