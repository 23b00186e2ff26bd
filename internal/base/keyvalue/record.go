// Package keyvalue has the record of a key, and its encoding in logs, snapshots and change streams.
package keyvalue

import "fmt"

// Encoding identifies the data type and the codec of a value. Logs, snapshots and stores carry it without interpreting it.
// Its values are part of the disk and wire formats. The low four bits are the type, and the high four the codec.
type Encoding uint8

const (
	// PlainString is an uncompressed string. It takes no space in any format, and is the only encoding before cluster version 9.
	PlainString Encoding = 0
	// PlainHash is an uncompressed hashvalue.Hash.
	PlainHash Encoding = 1
	// DeduplicationRecord is the value of a key from NewDeduplicationKey. No command can interpret it.
	DeduplicationRecord Encoding = 2

	// zstdCodec is the format of package compression. Such a value stays between the log and the store: commands and clients get it plain.
	zstdCodec, codecMask Encoding = 0x10, 0xf0
)

// DictionaryKey holds the compression dictionaries of each range that has any, whatever its slot is. No client can use it.
const DictionaryKey = "\x00leasekv:dictionaries"

// IsCompressed reports whether package compression must decode the value.
func (e Encoding) IsCompressed() bool { return e&codecMask == zstdCodec }

// GetCompressed returns the encoding of a plain value after its compression.
func (e Encoding) GetCompressed() Encoding { return e | zstdCodec }

// GetPlain returns the encoding of a value after its decompression.
func (e Encoding) GetPlain() Encoding { return e &^ codecMask }

// IsSupported reports whether a command of this release can interpret a value with the encoding.
func (e Encoding) IsSupported() bool { return e <= PlainHash }

// UnsupportedEncodingError reports a value whose encoding the caller cannot interpret.
type UnsupportedEncodingError Encoding

func (e UnsupportedEncodingError) Error() string {
	return fmt.Sprintf("the value has the unsupported encoding %d", uint8(e))
}

// Record is the state of one key.
type Record struct {
	Value []byte
	// Version is the log index of the last write. For a key that does not exist it is the index of its
	// tombstone, or the range's tombstone floor if there is none.
	Version uint64
	// ExpiresAt is in Unix milliseconds; zero means no expiry. A store never removes an expired key by itself.
	ExpiresAt int64
	Exists    bool
	// Encoding is the format of Value. It is PlainString for a key that does not exist.
	Encoding Encoding
	// CompressedSize is the size that Value had before its decompression, or zero. No format carries it.
	CompressedSize uint16
}

// Write replaces the record of a key. A record that does not exist is stored as a tombstone.
type Write struct {
	Key []byte
	Record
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
