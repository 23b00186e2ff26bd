package command

import "strconv"

// ReplyOK is the encoded status OK.
const ReplyOK = "+OK\r\n"

func appendNumberLine(reply []byte, marker byte, number int64) []byte {
	return append(strconv.AppendInt(append(reply, marker), number, 10), '\r', '\n')
}

// AppendInteger appends an integer reply.
func AppendInteger(reply []byte, value int64) []byte { return appendNumberLine(reply, ':', value) }

// AppendBulk appends a bulk string reply.
func AppendBulk[T string | []byte](reply []byte, value T) []byte {
	return append(append(appendNumberLine(reply, '$', int64(len(value))), value...), '\r', '\n')
}

// AppendStatus appends a simple string reply. status contains no line break.
func AppendStatus(reply []byte, status string) []byte {
	return append(append(append(reply, '+'), status...), '\r', '\n')
}

// AppendNull appends the reply for a missing value.
func AppendNull(reply []byte, protocol int) []byte {
	if protocol == 3 {
		return append(reply, "_\r\n"...)
	}
	return append(reply, "$-1\r\n"...)
}

// AppendNullArray appends the reply for a missing array.
func AppendNullArray(reply []byte, protocol int) []byte {
	if protocol == 3 {
		return AppendNull(reply, protocol)
	}
	return AppendArrayHeader(reply, -1)
}

// AppendArrayHeader starts an array of count elements.
func AppendArrayHeader(reply []byte, count int) []byte {
	return appendNumberLine(reply, '*', int64(count))
}

// AppendMapHeader starts a map of count pairs, which is a flat array in RESP2.
func AppendMapHeader(reply []byte, protocol, count int) []byte {
	if protocol == 3 {
		return appendNumberLine(reply, '%', int64(count))
	}
	return AppendArrayHeader(reply, 2*count)
}

// AppendSetHeader starts a set of count elements, which is an array in RESP2.
func AppendSetHeader(reply []byte, protocol, count int) []byte {
	if protocol == 3 {
		return appendNumberLine(reply, '~', int64(count))
	}
	return AppendArrayHeader(reply, count)
}

// AppendText appends text for people, which is a verbatim string in RESP3.
func AppendText(reply []byte, protocol int, text string) []byte {
	if protocol == 3 {
		text = "txt:" + text
		return append(append(appendNumberLine(reply, '=', int64(len(text))), text...), '\r', '\n')
	}
	return AppendBulk(reply, text)
}

// AppendError appends an error reply. Line breaks become spaces, because errors quote client input.
func AppendError(reply []byte, err error) []byte {
	reply = append(reply, '-')
	for _, character := range []byte(err.Error()) {
		if character == '\r' || character == '\n' {
			character = ' '
		}
		reply = append(reply, character)
	}
	return append(reply, '\r', '\n')
}

func appendBoolean(reply []byte, value bool) []byte {
	if value {
		return AppendInteger(reply, 1)
	}
	return AppendInteger(reply, 0)
}
