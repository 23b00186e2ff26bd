package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/leasekv/leasekv/internal/storage"
)

// Reader reads the records of a file in order.
type Reader struct {
	File   io.ReaderAt
	Offset int64  // Of the next record.
	Unread []byte // The bytes at offset; part of buffer.
	buffer []byte
	// ChunkBytes is the minimum size of a read. Zero means ReadChunkBytes.
	ChunkBytes int
	// MaxRecordBytes is the size above which a record is invalid. Zero means MaxUpdateBytes.
	MaxRecordBytes int64
}

// GetChunkBytes returns a value of Reader.ChunkBytes that allocates no more than a file of fileBytes needs.
func GetChunkBytes(fileBytes int64) int { return int(min(max(fileBytes, 1), ReadChunkBytes)) }

// ResetTo continues at the start of file, and keeps the buffer.
func (r *Reader) ResetTo(file io.ReaderAt) { r.File, r.Offset, r.Unread = file, 0, nil }

// ReadRecord returns a valid record, which the next call overwrites. At the end of the file the error is
// ErrInvalidRecord.
func (r *Reader) ReadRecord() (Record, error) {
	if err := r.fillBuffer(HeaderBytes); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(r.Unread[4:]))
	if int64(size) > cmp.Or(r.MaxRecordBytes, MaxUpdateBytes) {
		return nil, ErrInvalidRecord
	}
	if err := r.fillBuffer(size); err != nil {
		return nil, err
	}
	next := Record(r.Unread[:size])
	if !next.IsValid() {
		return nil, ErrInvalidRecord
	}
	r.Unread, r.Offset = r.Unread[size:], r.Offset+int64(size)
	return next, nil
}

// HasBufferedRecord reports whether the next call of ReadRecord leaves the earlier records intact.
func (r *Reader) HasBufferedRecord() bool {
	return len(r.Unread) >= HeaderBytes && int(binary.LittleEndian.Uint32(r.Unread[4:])) <= len(r.Unread)
}

func (r *Reader) fillBuffer(requiredBytes int) error {
	if len(r.Unread) >= requiredBytes {
		return nil
	}
	bufferBytes := max(requiredBytes, cmp.Or(r.ChunkBytes, ReadChunkBytes))
	r.buffer = slices.Grow(r.buffer[:0], bufferBytes)[:bufferBytes]
	keptBytes := copy(r.buffer, r.Unread)
	readBytes, err := r.File.ReadAt(r.buffer[keptBytes:], r.Offset+int64(keptBytes))
	r.Unread = r.buffer[:keptBytes+readBytes]
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if len(r.Unread) < requiredBytes {
		return ErrInvalidRecord
	}
	return nil
}

// ReadAfterOwner is ReadRecord at the start of a file. It skips the owner record, which format 1 lacks.
func (r *Reader) ReadAfterOwner() (Record, error) {
	first, err := r.ReadRecord()
	if first.IsOwner() {
		return r.ReadRecord()
	}
	return first, err
}

// ReadUpdate reads an update header and its writes. The result refers to none of the reader's memory.
func (r *Reader) ReadUpdate() (storage.Update, error) {
	next, err := r.ReadRecord()
	if err != nil {
		return storage.Update{}, err
	}
	header, err := next.DecodeUpdate()
	update := storage.Update{
		Range: header.RangeID, Clear: header.IsClear, TombstoneFloor: header.TombstoneFloor, Applied: header.State.Applied, Metadata: header.State.Metadata,
	}
	for err == nil && len(update.Writes) < int(header.WriteCount) {
		var write storage.Write
		if next, err = r.ReadRecord(); err == nil {
			err = Record(bytes.Clone(next)).DecodeWrite(&write)
		}
		update.Writes = append(update.Writes, write)
	}
	return update, err
}
