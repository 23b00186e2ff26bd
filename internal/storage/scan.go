package storage

import "github.com/zeebo/xxh3"

// ScanPositionBitCount is the size of a position of Store.ScanKeys.
const ScanPositionBitCount = 48

// GetScanPosition returns the position of key in the order of Store.ScanKeys: a hash.
// It is part of the disk format.
func GetScanPosition(key []byte) uint64 { return xxh3.Hash(key) >> (64 - ScanPositionBitCount) }

// ScanPage collects the result of one call of Store.ScanKeys.
type ScanPage struct {
	Limit        int
	Keys         [][]byte
	NextPosition uint64
	lastPosition uint64
}

// AddKey copies key into the page, or sets NextPosition and returns false if the page is full. Keys arrive in the
// order of their positions. Keys of one position share a page, since a scan cannot resume between them.
func (p *ScanPage) AddKey(key []byte) bool {
	position := GetScanPosition(key)
	if len(p.Keys) >= max(p.Limit, 1) && position != p.lastPosition {
		p.NextPosition = position
		return false
	}
	p.Keys, p.lastPosition = append(p.Keys, append([]byte{}, key...)), position
	return true
}
