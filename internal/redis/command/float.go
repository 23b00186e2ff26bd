package command

import (
	"bytes"
	"math/big"
	"strings"
)

// Floats have the precision and range of the x86-64 long double that Valkey uses, so that both print the same digits.
const (
	floatPrecision                     = 64
	minFloatExponent, maxFloatExponent = -16444, 16384
	maxFloatTextSize                   = 5<<10 - 1
	floatDecimalCount                  = 17
	// floatDigitWork is the work of converting one digit of the longest text.
	floatDigitWork = 128

	errNotFloat      Error = "ERR value is not a valid float"
	errInfiniteFloat Error = "ERR increment would produce NaN or Infinity"
)

// parseFloat returns nil unless text is a number in range, or an infinity.
func (e *evaluation) parseFloat(text []byte) *big.Float {
	if len(text) > maxFloatTextSize || bytes.ContainsRune(text, '_') {
		return nil
	}
	e.work += floatDigitWork * len(text)
	normalized, base := strings.Replace(strings.ToLower(string(text)), "infinity", "inf", 1), 10
	if strings.Contains(normalized, "0x") {
		base = 0
	} else if strings.Contains(normalized, "p") {
		return nil
	}
	value, _, err := big.ParseFloat(normalized, base, floatPrecision, big.ToNearestEven)
	if err != nil {
		return nil
	}
	if exponent := value.MantExp(nil); exponent < minFloatExponent || exponent > maxFloatExponent {
		return nil
	}
	return value
}

// addFloats returns the text of the sum, without an exponent or trailing zeros.
func (e *evaluation) addFloats(left, right *big.Float) ([]byte, error) {
	if left.IsInf() || right.IsInf() {
		return nil, errInfiniteFloat
	}
	sum := new(big.Float).SetPrec(floatPrecision).Add(left, right)
	if exponent := sum.MantExp(nil); exponent > maxFloatExponent {
		return nil, errInfiniteFloat
	} else if exponent < -floatPrecision { // It rounds to zero, and its conversion would take milliseconds.
		sum.SetInt64(0)
	}
	text := bytes.TrimSuffix(bytes.TrimRight(sum.Append(nil, 'f', floatDecimalCount), "0"), []byte("."))
	if e.work += floatDigitWork * len(text); string(text) == "-0" {
		return text[1:], nil
	}
	return text, nil
}

func evaluateFloatIncrement(e *evaluation, o *operation) error {
	record, current, increment := e.getRecord(o), new(big.Float), e.parseFloat(o.arguments[2])
	if record.Exists {
		current = e.parseFloat(record.Value)
	}
	if current == nil || increment == nil {
		return errNotFloat
	}
	sum, err := e.addFloats(current, increment)
	if err != nil {
		return err
	}
	e.setValue(o.keyIndexes[0], sum, record.ExpiresAt)
	e.reply = AppendBulk(e.reply, sum)
	return nil
}
