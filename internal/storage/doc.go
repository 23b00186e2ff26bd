// Package storage defines the key-value state and the Raft log that a node keeps on disk.
//
// Subpackages:
//
//   - logstore is the Store on disk, and wal the Log; memory has both for the simulator. storagetest checks all of
//     them, and logstate defines a LogUpdate's effect.
//   - datadir owns the data directory, inode the identity of files, and capacity the limits.
//   - compression has the codec and the dictionaries of compressed values.
//   - storebench measures a store.
package storage
