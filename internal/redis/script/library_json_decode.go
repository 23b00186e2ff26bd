package script

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/leasekv/leasekv/internal/redis/script/lua"
)

// jsonToken is the name of a token in lua-cjson's error messages, or the reason why it is invalid.
type jsonToken string

const (
	tokenObjectBegin jsonToken = "T_OBJ_BEGIN"
	tokenObjectEnd   jsonToken = "T_OBJ_END"
	tokenArrayBegin  jsonToken = "T_ARR_BEGIN"
	tokenArrayEnd    jsonToken = "T_ARR_END"
	tokenString      jsonToken = "T_STRING"
	tokenNumber      jsonToken = "T_NUMBER"
	tokenBoolean     jsonToken = "T_BOOLEAN"
	tokenNull        jsonToken = "T_NULL"
	tokenColon       jsonToken = "T_COLON"
	tokenComma       jsonToken = "T_COMMA"
	tokenEnd         jsonToken = "T_END"
)

var punctuationTokens = [256]jsonToken{
	'{': tokenObjectBegin, '}': tokenObjectEnd, '[': tokenArrayBegin, ']': tokenArrayEnd, ':': tokenColon, ',': tokenComma,
}

type jsonDecoder struct {
	state *lua.State
	size  int
	rest  string // The input after token.

	token       jsonToken
	tokenOffset int
	tokenValue  lua.Value
}

func decodeJSON(s *lua.State, a lua.Arguments) lua.Value {
	s.CheckArgument(len(a) == 1, 0, "expected 1 argument")
	text := a.RequireString(s, 0)
	if len(text) >= 2 && (text[0] == 0 || text[1] == 0) {
		s.RaiseError("JSON parser does not support UTF-16 or UTF-32")
	}
	s.ChargeScan(len(text))
	text, _, _ = strings.Cut(text, "\x00")
	d := jsonDecoder{state: s, size: len(text), rest: text}
	d.readToken()
	value := d.decodeValue(1)
	d.skipToken(tokenEnd, "the end")
	return value
}

func (d *jsonDecoder) skipToken(expected jsonToken, description string) {
	if d.token != expected {
		d.state.RaiseError("Expected %s but found %s at character %d", description, d.token, d.tokenOffset+1)
	}
	d.readToken()
}

// decodeValue consumes the value that starts with the current token.
func (d *jsonDecoder) decodeValue(depth int) lua.Value {
	value := d.tokenValue
	switch d.token {
	case tokenObjectBegin:
		return d.decodeTable(tokenObjectEnd, "comma or object end", depth)
	case tokenArrayBegin:
		return d.decodeTable(tokenArrayEnd, "comma or array end", depth)
	case tokenNumber, tokenBoolean, tokenNull:
		d.readToken()
	default:
		d.skipToken(tokenString, "value")
	}
	return value
}

func (d *jsonDecoder) decodeTable(end jsonToken, separatorDescription string, depth int) lua.Value {
	s := d.state
	s.ChargeNesting(depth)
	if depth > maxJSONDepth {
		s.RaiseError("Found too many nested data structures (%d) at character %d", depth, d.tokenOffset+1)
	}
	table := s.NewTable(0)
	d.readToken()
	for count := 0; d.token != end; count++ {
		if count > 0 {
			d.skipToken(tokenComma, separatorDescription)
		}
		key := lua.WrapNumber(count + 1)
		if end == tokenObjectEnd {
			key = d.tokenValue
			d.skipToken(tokenString, "object key string")
			d.skipToken(tokenColon, "colon")
		}
		table.SetValue(s, key, d.decodeValue(depth+1))
	}
	d.readToken()
	return lua.WrapTable(table)
}

func (d *jsonDecoder) readToken() {
	d.state.ChargeSteps(2)
	d.rest = strings.TrimLeft(d.rest, " \t\n\r")
	d.tokenOffset = d.size - len(d.rest)
	switch {
	case d.rest == "":
		d.token = tokenEnd
	case punctuationTokens[d.rest[0]] != "":
		d.token, d.rest = punctuationTokens[d.rest[0]], d.rest[1:]
	case d.skipPrefix(`"`):
		if d.token = d.readString(); d.token != tokenString {
			d.tokenOffset = d.size - len(d.rest)
		}
	case d.skipPrefix("true"):
		d.token, d.tokenValue = tokenBoolean, lua.WrapBoolean(true)
	case d.skipPrefix("false"):
		d.token, d.tokenValue = tokenBoolean, lua.WrapBoolean(false)
	case d.skipPrefix("null"):
		d.token, d.tokenValue = tokenNull, lua.Null
	default:
		d.token = d.readNumber()
	}
}

func (d *jsonDecoder) skipPrefix(prefix string) (isFound bool) {
	d.rest, isFound = strings.CutPrefix(d.rest, prefix)
	return isFound
}

// readNumber accepts what tonumber does, including hexadecimal numbers, inf and nan, as lua-cjson does.
func (d *jsonDecoder) readNumber() jsonToken {
	size := 0
	for size < len(d.rest) && d.rest[size] > '"' && punctuationTokens[d.rest[size]] == "" {
		size++
	}
	if number, isNumber := d.state.ConvertToNumber(lua.WrapString(d.rest[:size])); isNumber {
		d.tokenValue, d.rest = lua.WrapNumber(number), d.rest[size:]
		return tokenNumber
	}
	if strings.Contains("+-0123456789", d.rest[:1]) {
		return "invalid number"
	}
	return "invalid token"
}

// readString follows the opening quote.
func (d *jsonDecoder) readString() jsonToken {
	var decoded []byte
	for {
		size := 0
		for size < len(d.rest) && d.rest[size] != '"' && d.rest[size] != '\\' {
			size++
		}
		literal := d.rest[:size]
		if d.rest = d.rest[size:]; d.rest == "" {
			return "unexpected end of string"
		}
		if d.skipPrefix(`"`) {
			if d.tokenValue = lua.WrapString(literal); decoded != nil {
				d.tokenValue = lua.WrapBytes(d.state.AppendString(decoded, literal))
			}
			return tokenString
		}
		character, escapeSize := parseJSONEscape(d.rest)
		if escapeSize == 0 && strings.HasPrefix(d.rest, `\u`) {
			return "invalid unicode escape code"
		} else if escapeSize == 0 {
			return "invalid escape code"
		}
		decoded, d.rest = utf8.AppendRune(d.state.AppendString(decoded, literal), character), d.rest[escapeSize:]
	}
}

// parseJSONEscape parses the escape at the start of text. If that is invalid, size is 0.
func parseJSONEscape(text string) (character rune, size int) {
	if len(text) >= 2 {
		if index := strings.IndexByte(escapeLetters, text[1]); index >= 0 {
			return rune(escapedCharacters[index]), 2
		}
	}
	if character, size = parseCodeUnit(text); !utf16.IsSurrogate(character) {
		return character, size
	}
	low, _ := parseCodeUnit(text[size:])
	if character = utf16.DecodeRune(character, low); character == utf8.RuneError {
		return 0, 0
	}
	return character, 2 * size
}

func parseCodeUnit(text string) (unit rune, size int) {
	const escapeSize = len(`\u0000`)
	if len(text) < escapeSize || !strings.HasPrefix(text, `\u`) {
		return 0, 0
	}
	code, err := strconv.ParseUint(text[2:escapeSize], 16, 16)
	if err != nil {
		return 0, 0
	}
	return rune(code), escapeSize
}
