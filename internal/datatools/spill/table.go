// Package spill has collections that keep their content in a temporary file, so that their memory is bounded.
package spill

import (
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"github.com/leasekv/leasekv/internal/base/wire"
)

const (
	partitionCount = 256
	blockSize      = 64 << 10
	// A larger partition is partitioned once more, which is enough for a table of 1 TiB.
	defaultMaxPartitionSize = 16 << 20
)

type blockLocation struct {
	offset int64
	size   int
}

type partition struct {
	blocks []blockLocation
	tail   []byte
	size   int
}

// Table groups entries by key.
type Table struct {
	seed             maphash.Seed
	maxPartitionSize int

	mutex      sync.Mutex
	file       *File
	fileSize   int64
	partitions [partitionCount]partition
}

// NewTable returns an empty table, which the caller must close.
func NewTable() (*Table, error) {
	file, err := CreateFile()
	return &Table{seed: maphash.MakeSeed(), maxPartitionSize: defaultMaxPartitionSize, file: file}, err
}

// Close frees the file.
func (t *Table) Close() error { return t.file.Close() }

// AddEntry copies its arguments. It is safe for concurrent use.
func (t *Table) AddEntry(key, payload []byte) error {
	target := &t.partitions[maphash.Bytes(t.seed, key)%partitionCount]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if target.tail = wire.AppendBytes(wire.AppendBytes(target.tail, key), payload); len(target.tail) < blockSize {
		return nil
	}
	size, err := t.file.WriteAt(target.tail, t.fileSize)
	target.blocks, target.tail = append(target.blocks, blockLocation{t.fileSize, size}), target.tail[:0]
	target.size += size
	t.fileSize += int64(size)
	return wrapFileError(err)
}

// VisitPartitions passes every entry to visitEntry, those of one key in the order of addition. It calls endPartition after each
// subset of the keys that is small enough for memory.
func (t *Table) VisitPartitions(visitEntry func(key, payload []byte) error, endPartition func() error) (err error) {
	for index := 0; index < partitionCount && err == nil; index++ {
		if source := &t.partitions[index]; source.size > t.maxPartitionSize {
			err = t.visitSubpartitions(source, visitEntry, endPartition)
		} else if err = t.visitEntries(source, visitEntry); err == nil {
			err = endPartition()
		}
	}
	return err
}

func (t *Table) visitSubpartitions(source *partition, visitEntry func(key, payload []byte) error, endPartition func() error) error {
	subtable, err := NewTable()
	if err != nil {
		return err
	}
	defer subtable.Close()
	subtable.maxPartitionSize = math.MaxInt // No partitioning divides the entries of one key.
	if err := t.visitEntries(source, subtable.AddEntry); err != nil {
		return err
	}
	return subtable.VisitPartitions(visitEntry, endPartition)
}

func (t *Table) visitEntries(source *partition, visitEntry func(key, payload []byte) error) error {
	var block []byte
	for _, location := range source.blocks {
		block = slices.Grow(block[:0], location.size)[:location.size]
		if _, err := t.file.ReadAt(block, location.offset); err != nil {
			return wrapFileError(err)
		}
		if err := visitBlock(block, visitEntry); err != nil {
			return err
		}
	}
	return visitBlock(source.tail, visitEntry)
}

func visitBlock(block []byte, visitEntry func(key, payload []byte) error) error {
	reader := wire.NewReader(block)
	for reader.HasMore() {
		if err := visitEntry(reader.ReadBytes(), reader.ReadBytes()); err != nil {
			return err
		}
	}
	return wrapFileError(reader.GetError())
}
