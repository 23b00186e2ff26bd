package pebblestore

import (
	"bufio"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// DefaultMemoryBytes is the default of Options.MemoryBytes.
	DefaultMemoryBytes = 256 << 20
	// MinMemoryBytes is the lowest valid Options.MemoryBytes other than zero.
	MinMemoryBytes = 8 << 20
)

// Options configures a Store.
type Options struct {
	// MemoryBytes is the budget of the row cache, the block cache and the memtables together. Zero means DefaultMemoryBytes.
	MemoryBytes int64
}

func newPebbleOptions(fileSystem vfs.FS, memoryBytes int64) *pebble.Options {
	options := &pebble.Options{
		FS:     bufferedFileSystem{fileSystem},
		Logger: pebbleLogger{},
		// Named explicitly, so that a newer Pebble does not upgrade the disk format unasked.
		FormatMajorVersion: pebble.FormatValueSeparation,
		// The Raft log, or the feed, replays what a crash loses. Flushed memtables are a prefix of the batches.
		DisableWAL:                  true,
		CacheSize:                   memoryBytes, // Pebble charges memtables to the cache.
		MemTableSize:                uint64(min(memoryBytes/8, 64<<20)),
		MemTableStopWritesThreshold: 4,
		// Range deletions in a memtable slow every read, and their space is freed only after a flush.
		FlushDelayDeleteRange:      time.Second,
		L0CompactionThreshold:      4,
		L0StopWritesThreshold:      40,
		LBaseMaxBytes:              64 << 20,
		MaxOpenFiles:               16000,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		// Pebble's default ends the process. The read that found the damage returns an error instead.
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			slog.Error("store file is corrupt", "path", info.Path)
		}},
	}
	options.TargetFileSizes[0] = 4 << 20
	options.Levels[0] = pebble.LevelOptions{BlockSize: 4 << 10, IndexBlockSize: 256 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 0.2, RewriteMinimumAge: time.Minute,
		}
	}
	return options
}

type pebbleLogger struct{}

func (pebbleLogger) Infof(format string, arguments ...any) {
	slog.Debug("pebble", "detail", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Errorf(format string, arguments ...any) {
	slog.Error("pebble", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when its state is no longer consistent.
func (pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("pebble: " + fmt.Sprintf(format, arguments...))
}

// bufferedFileSystem writes table and blob files in blocks of 256 KiB instead of Pebble's 4 KiB.
type bufferedFileSystem struct{ vfs.FS }

func (b bufferedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.Create(name, category)
	if err == nil && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")) {
		return &bufferedFile{File: file, writer: bufio.NewWriterSize(file, 256<<10)}, nil
	}
	return file, err
}

func (b bufferedFileSystem) Unwrap() vfs.FS { return b.FS }

// bufferedFile is written sequentially, and not read before it is closed.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

func (f *bufferedFile) Sync() error { return errors.Join(f.writer.Flush(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.writer.Flush(), f.File.SyncData()) }

func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.writer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) Close() error { return errors.Join(f.writer.Flush(), f.File.Close()) }
