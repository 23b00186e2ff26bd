package keyvalue

import (
	"encoding/binary"

	"github.com/leasekv/leasekv/internal/base/wire"
)

// encodingMarker takes the position of the key length, and precedes the result of AppendWriteWithEncoding. No message is
// this long, so a decoder that does not know encodings fails, instead of returning the value as a string.
const encodingMarker = 1<<35 - 1

// AppendWrite encodes a write without its version.
func AppendWrite(buffer []byte, write *Write) []byte {
	if write.Encoding != PlainString {
		return AppendWriteWithEncoding(binary.AppendUvarint(buffer, encodingMarker), write)
	}
	return appendWriteBody(buffer, write)
}

// ReadWrite decodes the result of AppendWrite.
func ReadWrite(reader *wire.Reader, version uint64) Write {
	if lookahead := *reader; lookahead.ReadUvarint() == encodingMarker {
		*reader = lookahead
		return ReadWriteWithEncoding(reader, version)
	}
	return readWriteBody(reader, version)
}

// AppendWriteWithEncoding is AppendWrite for a format in which every write has an encoding byte, and so needs no marker.
func AppendWriteWithEncoding(buffer []byte, write *Write) []byte {
	return appendWriteBody(append(buffer, byte(write.Encoding)), write)
}

// ReadWriteWithEncoding decodes the result of AppendWriteWithEncoding.
func ReadWriteWithEncoding(reader *wire.Reader, version uint64) Write {
	encoding, write := Encoding(reader.ReadUint8()), readWriteBody(reader, version)
	if write.Exists {
		write.Encoding = encoding
	}
	return write
}

func appendWriteBody(buffer []byte, write *Write) []byte {
	buffer = wire.AppendBytes(buffer, write.Key)
	if !write.Exists {
		return append(buffer, 0)
	}
	return wire.AppendBytes(binary.AppendUvarint(buffer, uint64(write.ExpiresAt)+1), write.Value)
}

func readWriteBody(reader *wire.Reader, version uint64) Write {
	write := Write{Key: reader.ReadBytes(), Record: Record{Version: version}}
	if expiry := reader.ReadUvarint(); expiry != 0 {
		write.Exists, write.ExpiresAt, write.Value = true, int64(expiry-1), reader.ReadBytes()
	}
	return write
}
