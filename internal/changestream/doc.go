// Package changestream reads the visible writes of a cluster: snapshots of its ranges, the changes that follow them, and
// proofs that the changes up to a time are complete. docs/changes.md has the guarantees and the protocol.
//
// This package is the client, and defines the protocol. On a node, the subpackage changelog retains the entries, and
// server sends them.
package changestream
