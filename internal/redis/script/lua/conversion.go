package lua

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

const (
	whitespace = " \t\n\v\f\r"
	// A float64 represents every integer of maxExactDigitCount digits.
	maxExactDigitCount = 15
)

// TruncateNumber converts as C does on x86-64, where every number outside the range gives the lowest integer.
func TruncateNumber(number float64) int64 {
	if number >= -(1<<63) && number < 1<<63 {
		return int64(number)
	}
	return math.MinInt64
}

// IsFinite reports whether number is neither infinite nor NaN.
func IsFinite(number float64) bool { return math.Abs(number) <= math.MaxFloat64 }

// ConvertToNumber accepts a number, or a string in the syntax of C's strtod.
func (s *State) ConvertToNumber(value Value) (number float64, isNumber bool) {
	if value.kind != KindString {
		return value.GetNumber(), value.kind == KindNumber
	}
	text := value.GetString()
	s.ChargeSteps(1 + len(text)/2)
	if number, isNumber = parseShortInteger(text); isNumber {
		return number, true
	}
	s.ChargeSteps(12)
	if number, isNumber = parseNumber(text); isNumber {
		s.ChargeSteps(getRoundingStepCount(text, number))
	}
	return number, isNumber
}

func parseShortInteger(text string) (number float64, isInteger bool) {
	if text == "" || len(text) > maxExactDigitCount {
		return 0, false
	}
	integer := 0
	for _, character := range []byte(text) {
		if !isDigit(character) {
			return 0, false
		}
		integer = integer*10 + int(character-'0')
	}
	return float64(integer), true
}

// getRoundingStepCount returns the cost of the multiprecision arithmetic that parsing a long mantissa or an exponent can need.
func getRoundingStepCount(text string, number float64) int {
	if len(text) <= maxExactDigitCount && !strings.ContainsAny(text, "eE") {
		return 0
	}
	_, exponent := math.Frexp(number)
	if (number == 0 || !IsFinite(number)) && strings.ContainsAny(text, "123456789") {
		exponent = 1100 // It may have underflowed or overflowed.
	}
	return 32 + len(text) + 3*max(exponent, -exponent)
}

func parseNumber(text string) (number float64, isNumber bool) {
	text = strings.Trim(text, whitespace)
	switch {
	case strings.Contains(text, "_"):
		return 0, false
	case strings.EqualFold(text, "-nan"):
		return math.Copysign(math.NaN(), -1), true
	case strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP"):
		text += "p0"
	}
	number, err := strconv.ParseFloat(text, 64)
	return number, err == nil || errors.Is(err, strconv.ErrRange)
}

// ConvertToString accepts a string or a number.
func (s *State) ConvertToString(value Value) (text string, isString bool) {
	if value.kind != KindNumber {
		return value.GetString(), value.kind == KindString
	}
	s.ChargeSteps(stringStepCount)
	if !isShortInteger(value.GetNumber()) {
		s.ChargeSteps(8)
	}
	return formatNumber(value.GetNumber()), true
}

func isShortInteger(number float64) bool {
	return math.Abs(number) < 1e14 && math.Float64bits(float64(int64(number))) == math.Float64bits(number)
}

// formatNumber is C's "%.14g".
func formatNumber(number float64) string {
	switch {
	case isShortInteger(number):
		return strconv.FormatInt(int64(number), 10)
	case IsFinite(number):
		return strconv.FormatFloat(number, 'g', 14, 64)
	}
	text := "-inf"
	if math.IsNaN(number) {
		text = "-nan"
	}
	if !math.Signbit(number) {
		return text[1:]
	}
	return text
}

// formatRawValue is tostring without metamethods. Tables and functions get sequence numbers, because addresses would
// not be deterministic.
func (s *State) formatRawValue(value Value) string {
	switch value.kind {
	case KindNil:
		return "nil"
	case KindBoolean:
		return strconv.FormatBool(value.IsTrue())
	case KindNumber:
		return formatNumber(value.GetNumber())
	case KindString:
		return value.GetString()
	case KindUserdata:
		return "userdata: (nil)"
	}
	if s.objectIDs == nil {
		s.objectIDs = map[Value]int{}
	}
	if s.objectIDs[value] == 0 {
		s.objectIDs[value] = len(s.objectIDs) + 1
	}
	return fmt.Sprintf("%s: 0x%08x", value.kind, s.objectIDs[value])
}
