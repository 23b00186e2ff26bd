// Package topology defines the cluster configuration and maps keys to slots, ranges and nodes.
package topology

import "bytes"

// SlotCount is the number of Redis Cluster hash slots.
const SlotCount = 16384

// Slot is a Redis Cluster hash slot, in [0, SlotCount).
type Slot uint16

// RangeID identifies an equal interval of slots, of one keyspace, in [0, Cluster.CountAllRanges()).
type RangeID uint16

// NodeID identifies a node. IDs start at 1 and are never reused; zero means no node.
type NodeID uint32

var crc16Table = func() (table [256]uint16) {
	for index := range table {
		crc := uint16(index) << 8
		for range 8 {
			crc = crc<<1 ^ 0x1021*(crc>>15)
		}
		table[index] = crc
	}
	return table
}()

// GetHashTag returns the hash tag of key, or the whole key if it has none.
func GetHashTag(key []byte) []byte {
	if start := bytes.IndexByte(key, '{'); start >= 0 {
		if length := bytes.IndexByte(key[start+1:], '}'); length > 0 {
			return key[start+1 : start+1+length]
		}
	}
	return key
}

// HashSlot returns the slot of key: CRC16/XMODEM of GetHashTag.
func HashSlot(key []byte) Slot {
	var crc uint16
	for _, character := range GetHashTag(key) {
		crc = crc<<8 ^ crc16Table[byte(crc>>8)^character]
	}
	return Slot(crc % SlotCount)
}

// LocateKey returns the range that stores key.
func (c *Cluster) LocateKey(key []byte) RangeID {
	return c.LocateHashedKeys(HashSlot(key), [][]byte{key})
}

// LocateHashedKeys is LocateKey for the keys of one request, without hashing them again. They share a range, and slot is
// that of the first. A transaction may have no keys.
func (c *Cluster) LocateHashedKeys(slot Slot, keys [][]byte) RangeID {
	rangeID := slot.GetRange(c.RangeCount)
	if len(c.Keyspaces) > 0 && len(keys) > 0 {
		rangeID += RangeID(int(c.LocateKeyspace(keys[0])) * c.RangeCount)
	}
	return rangeID
}

// GetRange returns the range of GlobalKeyspace that contains the slot. rangeCount is a power of two, at most SlotCount.
// Code that has a key and a Cluster calls LocateKey instead.
func (s Slot) GetRange(rangeCount int) RangeID {
	return RangeID(int(s) * rangeCount / SlotCount)
}
