package storage

import "fmt"

// Encoding identifies the data type and the codec of a value. Logs, snapshots and stores carry it without interpreting it.
// Its values are part of the disk and wire formats. The low four bits are the type, and the high four are reserved for a codec.
type Encoding uint8

const (
	// PlainString is an uncompressed string. It takes no space in any format, and is the only encoding before cluster version 9.
	PlainString Encoding = 0
	// PlainHash is an uncompressed hashvalue.Hash.
	PlainHash Encoding = 1
)

// IsSupported reports whether this release can interpret a value with the encoding.
func (e Encoding) IsSupported() bool { return e <= PlainHash }

// UnsupportedEncodingError reports a value whose encoding the caller cannot interpret.
type UnsupportedEncodingError Encoding

func (e UnsupportedEncodingError) Error() string {
	return fmt.Sprintf("the value has the unsupported encoding %d", uint8(e))
}

// CopyValue appends the value to buffer. It returns a record that refers to the copy, and the extended buffer.
func (r Record) CopyValue(buffer []byte) (Record, []byte) {
	if r.Exists {
		start := len(buffer)
		buffer = append(buffer, r.Value...)
		r.Value = buffer[start:len(buffer):len(buffer)]
	}
	return r, buffer
}
