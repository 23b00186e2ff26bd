package protocol

import (
	"strconv"
	"strings"
)

// AppendHeader starts an array of length elements or a bulk string of length bytes.
func AppendHeader(buffer []byte, kind Kind, length int) []byte {
	return append(strconv.AppendInt(append(buffer, byte(kind)), int64(length), 10), "\r\n"...)
}

// AppendBulk appends one argument of a command.
func AppendBulk[T string | []byte](buffer []byte, argument T) []byte {
	return append(append(AppendHeader(buffer, KindBulk, len(argument)), argument...), "\r\n"...)
}

// AppendCommand appends a complete command.
func AppendCommand(buffer []byte, arguments ...string) []byte {
	buffer = AppendHeader(buffer, KindArray, len(arguments))
	for _, argument := range arguments {
		buffer = AppendBulk(buffer, argument)
	}
	return buffer
}

// EncodePipeline encodes commands, whose arguments are separated by spaces.
func EncodePipeline(commands ...string) (payload []byte) {
	for _, command := range commands {
		payload = AppendCommand(payload, strings.Fields(command)...)
	}
	return payload
}
