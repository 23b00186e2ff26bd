//go:build !linux

package disk

import "os"

func (f *osFile) SyncData() error { return f.Sync() }

func (*osFile) Advise(Advice, int64, int64) {}

func (*osFile) ReadCached([]byte, int64) CacheResult { return NotRead }

func (*osFile) IsLastReference() bool { return false }

func (*osFile) WriteBack(int64, int64) error { return nil }

func allocateBlocks(file *os.File, offset, length int64) error {
	_, err := file.WriteAt(make([]byte, length), offset)
	return err
}
