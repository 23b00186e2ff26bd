package lua

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// formatStepCount is the cost of one call of package fmt.
const formatStepCount = 16

// conversion is one specification of string.format, which follows C's printf.
type conversion struct {
	flags     string
	width     int
	precision int // -1 if absent.
	verb      byte
}

var quotedStringEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

func formatString(s *State, a Arguments) Value {
	format := a.RequireString(s, 0)
	s.ChargeScan(len(format))
	var output []byte
	for index := 0; ; {
		literal, rest, hasConversion := strings.Cut(format, "%")
		if output = s.AppendString(output, literal); !hasConversion {
			return WrapBytes(output)
		}
		if strings.HasPrefix(rest, "%") {
			output, format = s.AppendString(output, "%"), rest[1:]
			continue
		}
		index++
		s.CheckArgument(index < len(a), index, "no value")
		var c conversion
		c, format = parseConversion(s, rest)
		output = s.AppendString(output, c.formatArgument(s, a, index))
	}
}

func parseConversion(s *State, format string) (c conversion, rest string) {
	rest = strings.TrimLeft(format, "-+ #0")
	if c.flags = format[:len(format)-len(rest)]; len(c.flags) > 5 {
		s.RaiseError("invalid format (repeated flags)")
	}
	parseDigits := func() (number int) {
		for count := 0; rest != "" && isDigit(rest[0]); count, rest = count+1, rest[1:] {
			if count == 2 {
				s.RaiseError("invalid format (width or precision too long)")
			}
			number = number*10 + int(rest[0]-'0')
		}
		return number
	}
	c.width, c.precision = parseDigits(), -1
	if strings.HasPrefix(rest, ".") {
		rest = rest[1:]
		c.precision = parseDigits()
	}
	if rest == "" {
		s.RaiseError("invalid option '%%' to 'format'")
	}
	c.verb = rest[0]
	return c, rest[1:]
}

func (c conversion) formatArgument(s *State, a Arguments, index int) string {
	s.ChargeScan(c.width + c.precision)
	switch c.verb {
	case 'c':
		return c.padText(string([]byte{byte(a.requireInteger(s, index))}))
	case 's':
		text := a.RequireString(s, index)
		if c.precision >= 0 {
			text = text[:min(len(text), c.precision)]
		}
		return c.padText(text)
	case 'q':
		text := a.RequireString(s, index)
		s.ChargeSteps(stringStepCount + len(text))
		return `"` + quotedStringEscaper.Replace(text) + `"`
	case 'd', 'i':
		integer := TruncateNumber(a.RequireNumber(s, index))
		if integer == 0 && c.precision == 0 {
			return c.padText(c.getPositiveSign()) // Package fmt would omit the sign with the digit.
		}
		return c.formatWithVerb(s, 'd', integer)
	case 'o', 'u', 'x', 'X':
		return c.formatUnsigned(s, TruncateToUnsigned(a.RequireNumber(s, index)))
	case 'e', 'E', 'f', 'g', 'G':
		return c.formatFloat(s, a.RequireNumber(s, index))
	}
	s.RaiseError("invalid option '%%%s' to 'format'", []byte{c.verb})
	return ""
}

// TruncateToUnsigned converts as C does on x86-64.
func TruncateToUnsigned(number float64) uint64 {
	if number >= 1<<63 {
		return uint64(TruncateNumber(number-1<<63)) ^ 1<<63
	}
	return uint64(TruncateNumber(number))
}

func (c conversion) formatUnsigned(s *State, integer uint64) string {
	if c.verb == 'o' && c.hasFlag('#') && c.precision == 0 {
		c.precision = 1
	}
	c.flags = strings.Map(func(flag rune) rune {
		if flag == '+' || flag == ' ' || flag == '#' && integer == 0 {
			return -1
		}
		return flag
	}, c.flags)
	if c.verb == 'u' {
		return c.formatWithVerb(s, 'd', integer)
	}
	if c.verb != 'o' && c.precision < 0 && c.hasFlag('#') && c.hasFlag('0') && !c.hasFlag('-') {
		c.width -= len("0x") // Package fmt does not count the prefix when it pads with zeros.
	}
	return c.formatWithVerb(s, c.verb, integer)
}

func (c conversion) formatFloat(s *State, number float64) string {
	if IsFinite(number) {
		if c.precision < 0 {
			c.precision = 6
		}
		s.chargeExponent(number)
		return c.formatWithVerb(s, c.verb, number)
	}
	s.ChargeSteps(formatStepCount)
	text := formatNumber(number)
	if isUpper(c.verb) {
		text = strings.ToUpper(text)
	}
	if !math.Signbit(number) {
		text = c.getPositiveSign() + text
	}
	return c.padText(text)
}

func (c conversion) getPositiveSign() string {
	switch {
	case c.hasFlag('+'):
		return "+"
	case c.hasFlag(' '):
		return " "
	}
	return ""
}

func (c conversion) hasFlag(flag rune) bool { return strings.ContainsRune(c.flags, flag) }

func (c conversion) formatWithVerb(s *State, verb byte, value any) string {
	s.ChargeSteps(formatStepCount)
	format := "%" + c.flags
	if c.width > 0 {
		format += strconv.Itoa(c.width)
	}
	if c.precision >= 0 {
		format += "." + strconv.Itoa(c.precision)
	}
	return fmt.Sprintf(format+string(rune(verb)), value)
}

// padText counts bytes, where package fmt would count runes.
func (c conversion) padText(text string) string {
	padding := strings.Repeat(" ", max(0, c.width-len(text)))
	if c.hasFlag('-') {
		return text + padding
	}
	return padding + text
}
