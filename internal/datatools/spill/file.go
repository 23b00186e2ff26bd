package spill

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
)

const fileKeySize = 32

// File is a private file without a name, whose space is freed however the process ends. It is encrypted with AES-CTR under a key
// that exists only in memory, so the freed blocks reveal nothing. The offset selects the key stream: write each offset at most once.
type File struct {
	file  *os.File
	block cipher.Block
}

// CreateFile returns an empty file, which the caller must close.
func CreateFile() (*File, error) {
	key := make([]byte, fileKeySize)
	rand.Read(key)
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp("", "leasekv-")
	if err != nil {
		return nil, wrapFileError(err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(wrapFileError(err), file.Close())
	}
	return &File{file, block}, nil
}

// Close frees the file.
func (f *File) Close() error { return f.file.Close() }

// WriteAt implements io.WriterAt.
func (f *File) WriteAt(plaintext []byte, offset int64) (int, error) {
	ciphertext := make([]byte, len(plaintext))
	f.applyKeyStream(ciphertext, plaintext, offset)
	return f.file.WriteAt(ciphertext, offset)
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.file.ReadAt(buffer, offset)
	f.applyKeyStream(buffer, buffer[:size], offset)
	return size, err
}

func (f *File) applyKeyStream(target, source []byte, offset int64) {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream, skipped := cipher.NewCTR(f.block, counter[:]), make([]byte, offset%aes.BlockSize)
	stream.XORKeyStream(skipped, skipped)
	stream.XORKeyStream(target, source)
}

func wrapFileError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("temporary file (TMPDIR selects its directory): %w", err)
}
