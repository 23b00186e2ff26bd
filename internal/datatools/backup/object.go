package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/datatools/objectstore"
)

const (
	// transferCount objects are read or written at a time.
	transferCount = 16
	// compressorCount bounds the CPUs and the memory of compression.
	compressorCount = 4
)

// runKind starts the name of each object that a run writes.
type runKind string

const (
	createRun runKind = "create"
	pruneRun  runKind = "prune"
)

// selectNames returns the names of the objects that runs of this kind have written, or begun to write.
func (k runKind) selectNames(names []string) []string {
	pattern := regexp.MustCompile(`^\.?` + string(k) + `-[A-Z2-7]{26}-\d+\.`)
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !pattern.MatchString(name) })
}

// Constant options cause no error.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(compressorCount), zstd.WithWindowSize(1<<20))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(compressorCount))
)

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// objectReference describes an immutable object, as it is stored.
type objectReference struct {
	Name     string `json:"name"`
	Size     int64  `json:"size"`
	Checksum string `json:"sha256"`
}

func computeChecksum(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// objectWriter gives the objects of one run unique names.
type objectWriter struct {
	store       objectstore.Store
	recipients  Recipients
	runID       string
	objectCount atomic.Int64
}

func newObjectWriter(store objectstore.Store, recipients Recipients, kind runKind) *objectWriter {
	return &objectWriter{store: store, recipients: recipients, runID: string(kind) + "-" + rand.Text()}
}

// writeObject compresses content, and then encrypts it if there are recipients.
func (w *objectWriter) writeObject(ctx context.Context, extension string, content []byte, recipients Recipients) (_ objectReference, err error) {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	*buffer = compressor.EncodeAll(content, (*buffer)[:0])
	if len(recipients.keys) > 0 {
		encrypted := bufferPool.Get().(*[]byte)
		defer bufferPool.Put(encrypted)
		if *encrypted, err = recipients.appendCiphertext((*encrypted)[:0], *buffer); err != nil {
			return objectReference{}, err
		}
		buffer, extension = encrypted, extension+".age"
	}
	name := fmt.Sprintf("%s-%d.%s", w.runID, w.objectCount.Add(1), extension)
	return objectReference{name, int64(len(*buffer)), computeChecksum(*buffer)}, w.store.PutObject(ctx, name, *buffer)
}

// readObject verifies an object, decrypts it if there are identities, and passes its content, which is valid during the call, to useContent.
func readObject(ctx context.Context, store objectstore.Store, reference objectReference, identities Identities, useContent func([]byte) error) error {
	content, err := store.GetObject(ctx, reference.Name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w, or is being pruned: %s is missing", ErrDamaged, reference.Name)
	case err != nil:
		return err
	case int64(len(content)) != reference.Size:
		return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, reference.Name, len(content), reference.Size)
	case computeChecksum(content) != reference.Checksum:
		return fmt.Errorf("%w: %s has a wrong checksum", ErrDamaged, reference.Name)
	}
	if len(identities.keys) > 0 {
		decrypted := bufferPool.Get().(*[]byte)
		defer bufferPool.Put(decrypted)
		if *decrypted, err = identities.appendPlaintext((*decrypted)[:0], content); err != nil {
			return fmt.Errorf("%w: %s cannot be decrypted: %w", ErrDamaged, reference.Name, err)
		}
		content = *decrypted
	}
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	if *buffer, err = decompressor.DecodeAll(content, (*buffer)[:0]); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, reference.Name, err)
	}
	return useContent(*buffer)
}

// runConcurrently calls runTask with each index below taskCount, until one call fails.
func runConcurrently(ctx context.Context, taskCount, concurrency int, runTask func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := 0; index < taskCount && groupContext.Err() == nil; index++ {
		group.Go(func() error { return runTask(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}
