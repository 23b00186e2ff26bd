//go:build !linux

package disk

func (f osFile) SyncData() error { return f.Sync() }

func (osFile) Advise(Advice, int64, int64) {}

func (osFile) ReadCached([]byte, int64) CacheResult { return NotRead }

func (osFile) WriteBack(int64, int64) error { return nil }
