package model

import (
	"fmt"
	"strconv"
	"strings"
)

// NullReply is the null of RESP2.
const NullReply = "$-1\r\n"

// formatReply returns the expected RESP2 reply. The reply of the TTL family is 0 for any expiration time.
func (c *Command) formatReply(previous *[KeyCount]Record, current Record, isAllowed bool) string {
	old := previous[c.Keys[0]]
	switch c.Reply {
	case OldValuesReply:
		var reply strings.Builder
		for _, key := range c.Keys {
			reply.WriteString(FormatValue(previous[key]))
		}
		return fmt.Sprintf("*%d\r\n%s", len(c.Keys), reply.String())
	case StatusReply:
		return chooseValue(isAllowed, "+OK\r\n", NullReply)
	case CountReply:
		return FormatInteger(chooseValue[int64](isAllowed, 1, 0))
	case NewValueReply:
		return FormatInteger(current.Value)
	case NewValueAndIncrementReply:
		return "*2\r\n" + FormatInteger(current.Value) + FormatInteger(current.Value-old.Value)
	case LengthReply:
		return FormatInteger(chooseValue(old.Exists, int64(len(strconv.FormatInt(old.Value, 10))), 0))
	case TypeReply:
		return chooseValue(old.Exists, "+string\r\n", "+none\r\n")
	case ExpirationReply:
		return FormatInteger(chooseValue[int64](old.hasExpiration(), 0, chooseValue[int64](old.Exists, -1, -2)))
	default:
		return FormatValue(old)
	}
}

func chooseValue[T any](isFirst bool, first, second T) T {
	if isFirst {
		return first
	}
	return second
}

// FormatInteger returns an integer reply.
func FormatInteger(value int64) string { return ":" + strconv.FormatInt(value, 10) + "\r\n" }

// FormatValue returns the reply of GET.
func FormatValue(record Record) string {
	text := strconv.FormatInt(record.Value, 10)
	return chooseValue(record.Exists, "$"+strconv.Itoa(len(text))+"\r\n"+text+"\r\n", NullReply)
}
