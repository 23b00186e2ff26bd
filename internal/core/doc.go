// Package core groups the safety rules of docs/protocol.md. Its types take the time and all other inputs as
// parameters, and do no I/O. imports_test.go keeps the engine and its timing policy out of their imports.
//
// From the lowest layer to the highest:
//
//   - field encodes the values that log entries and messages share.
//   - lineage identifies the histories of a range across forced recoveries.
//   - rangelog has a range's entries, membership and intents.
//   - lease decides when a holder may read and a voter may release; consensus runs Raft.
//   - recovery decides when a restarted voter may vote again.
package core
