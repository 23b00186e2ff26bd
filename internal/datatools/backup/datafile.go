package backup

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/redis/hashvalue"
	"github.com/leasekv/leasekv/internal/storage"
)

// dataFileSize is the uncompressed size at which a data file ends. A file is verified whole before any record is used.
const dataFileSize = 4 << 20

type recordKind uint8

const (
	recordDeleted recordKind = iota
	recordValue
	// recordUnchanged has the value of the key's previous recordValue or recordHash.
	recordUnchanged
	// recordHash is recordValue for a hash. It needs hashFormatVersion.
	recordHash
)

func getRecordKind(record changestream.Record) recordKind {
	switch {
	case record.IsUnchanged:
		return recordUnchanged
	case record.IsHash():
		return recordHash
	case record.Exists:
		return recordValue
	default:
		return recordDeleted
	}
}

// storedRecord is a record of a data file. time is zero, except for a change.
type storedRecord struct {
	changestream.Record
	time changestream.Time
}

func appendRecord(buffer []byte, record storedRecord) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(getRecordKind(record.Record)), uint64(record.time), uint64(record.ExpiresAt))
	return wire.AppendBytes(wire.AppendBytes(buffer, record.Key), record.Value)
}

// dataFile is an object with records.
type dataFile struct {
	objectReference
	RecordCount int  `json:"record_count"`
	HasHash     bool `json:"has_hash,omitempty"`
	// stored is closed once objectReference is set, in the process that writes the file.
	stored chan struct{}
}

// recordVisitor receives a record, which is valid during the call, and its index in the file.
type recordVisitor func(index int, record storedRecord) error

func (r *stateReader) visitRecords(ctx context.Context, f *dataFile, visitRecord recordVisitor) error {
	return readObject(ctx, r.catalog.store, f.objectReference, r.identities, func(content []byte) error { return f.decodeRecords(content, visitRecord) })
}

func (f *dataFile) decodeRecords(content []byte, visitRecord recordVisitor) error {
	reader := wire.NewReader(content)
	for index := range f.RecordCount {
		var record storedRecord
		kind := recordKind(reader.ReadUint8())
		record.time, record.ExpiresAt = changestream.Time(reader.ReadUvarint()), changestream.Time(reader.ReadUvarint())
		record.Key, record.Value = reader.ReadBytes(), reader.ReadBytes()
		record.Exists, record.IsUnchanged = kind != recordDeleted, kind == recordUnchanged
		if kind == recordHash {
			record.Encoding = storage.PlainHash
			if _, err := hashvalue.Parse(record.Value); err != nil {
				reader.Fail()
			}
		}
		if reader.GetError() != nil || kind > recordHash || reader.HasMore() != (index < f.RecordCount-1) {
			return fmt.Errorf("%w: %s has an invalid record at index %d of %d", ErrDamaged, f.Name, index, f.RecordCount)
		}
		if err := visitRecord(index, record); err != nil {
			return err
		}
	}
	return nil
}

// uploader stores data files in the background. A failure ends ctx.
type uploader struct {
	*objectWriter
	ctx   context.Context
	group *errgroup.Group
}

func newUploader(ctx context.Context, objects *objectWriter) *uploader {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(transferCount)
	return &uploader{objects, ctx, group}
}

// waitForFiles returns nil once every file of segments is durable.
func (u *uploader) waitForFiles(segments []segment) error {
	for _, next := range segments {
		for _, file := range next.Files {
			select {
			case <-file.stored:
			case <-u.ctx.Done():
				return context.Cause(u.ctx)
			}
		}
	}
	return nil
}

// segmentBuilder divides the records of a segment into files.
type segmentBuilder struct {
	segment
	uploader    *uploader
	content     *[]byte
	recordCount int
	hasHash     bool
}

func (b *segmentBuilder) addRecord(record storedRecord) {
	if b.content == nil {
		b.content = bufferPool.Get().(*[]byte)
		*b.content = (*b.content)[:0]
	}
	b.recordCount, b.hasHash = b.recordCount+1, b.hasHash || record.IsHash()
	if *b.content = appendRecord(*b.content, record); len(*b.content) >= dataFileSize {
		b.finishFile()
	}
}

// finishFile blocks while transferCount uploads are in progress.
func (b *segmentBuilder) finishFile() {
	file, content, u := &dataFile{RecordCount: b.recordCount, HasHash: b.hasHash, stored: make(chan struct{})}, b.content, b.uploader
	b.Files, b.content, b.recordCount, b.hasHash = append(b.Files, file), nil, 0, false
	u.group.Go(func() (err error) {
		defer bufferPool.Put(content)
		if file.objectReference, err = u.writeObject(u.ctx, "data", *content, u.recipients); err == nil {
			close(file.stored)
		}
		return err
	})
}

func (b *segmentBuilder) finishSegment() segment {
	if b.content != nil {
		b.finishFile()
	}
	return b.segment
}
