// Package replica implements the replication and lease protocol of one node, for all of its ranges.
//
// The engine is a deterministic state machine: time, randomness, the network and the disk are passed in, and it
// starts no goroutine. docs/protocol.md states the rules R1 to R13 that the comments cite.
//
// # Roles
//
// An Engine has a replica for each range that it knows, and a peer for each node. For one range, a node can have any
// of four roles, and it sends itself the same messages as it sends others:
//
//   - The origin accepts a client's command as an operation, and answers it (origin_*.go).
//   - A holder keeps a copy in the replica and reads it under a lease. A holderStream is its end of the stream to a
//     voter.
//   - A voter runs Raft in replica.voter, grants leases and feeds entries. A voterStream is its end of the stream to
//     a holder.
//   - The leader, voter.leader, evaluates proposals and appends their entries (leader_*.go).
//
// # One write
//
//  1. Submit creates an operation (origin_operation.go). It waits for capacity in the window to its leader
//     (origin_window.go), unless an overload refuses it at once (origin_early_refusal.go). routeWrite forwards it if
//     this node cannot be its origin (origin_route.go), and otherwise sendWrite sends a proposal (origin_write.go).
//  2. The leader admits the proposal and loads the records of its keys (leader_records.go). processProposals evaluates
//     the command (leader_proposal.go), chooses the time at which it becomes visible (leader_schedule.go), and
//     appends the new values and the reply as one entry.
//  3. Each voter that receives the entry (raft_voter.go) announces its keys to the holders as an intent
//     (lease_cover.go), makes it durable (log_writer.go), and reports that to the other voters. advanceCommit commits
//     it once a majority has done so (lease_release.go).
//  4. Each holder records the intent (lease_intent.go), and acknowledges it (lease_acknowledgement.go). It gets the
//     entry from one voter (feed.go, feed_follower.go), or from another holder that relays it (feed_relay*.go).
//  5. advanceRelease releases the entry once every holder has acknowledged it or has lost its lease
//     (lease_release.go).
//  6. At the entry's time, advanceVisibility makes the released entry visible (replica.go), and the store follows
//     (state_writer.go). The origin, which is a holder too, answers with the reply in the entry.
//
// # One read
//
//  1. ReadLocal runs on the connection's goroutine, without entering the engine (read_view.go). It loads the
//     immutable lease.View that publishView has stored, and checks its lease against the clock.
//  2. Unless a pending write of a key may already be visible at another node, it reads the records from the view's
//     entries and the store, and applies their expiration times (expiry_read.go). Most reads end here.
//  3. Otherwise the caller submits the read, and routeRead chooses its path (origin_route.go). With a lease, it waits
//     for the pending write (read.go) and loads its records (read_load.go). Without one, it is forwarded
//     (origin_forward.go), or waits until a majority of the voters has confirmed the copy.
//
// # Order of a tick
//
// Advance calls runTick once per renewal interval, and then flush, which steps the voters and sends the messages. The
// steps of runTick depend on each other as follows:
//
//   - recordStall precedes updateHealth, which would otherwise count a pause of the process as a slow disk.
//   - checkClock and renewLeases precede updateHealth, which reads the clock's bound and the count of timely voters.
//   - updateHealth also detects overload, which lowers tickBudget. The steps that spend that budget follow it.
//   - detectWriteOutage reads the isolation that updateHealth has found.
//   - sweepReplicas activates ranges, and the reset of postponement.nearlyOverdue empties a list that their ticks
//     fill, so both precede the ticks of the active replicas.
//   - Those ticks measure the feed lag and count the recovering ranges, for updateHealth in the next tick.
//   - publishChanges follows them and queues the newly visible entries for the store, so it precedes submitUpdates.
//
// # Other files
//
// election_*.go chooses leaders, snapshot_*.go copies whole ranges, and recovery_*.go handles lost and restored
// disks. expiry_*.go expires keys, clock_*.go checks the wall clock, and settings_*.go spreads the configuration and
// the settings. health_*.go and congestion_*.go detect failed, slow and overloaded nodes. script.go paces Lua scripts.
// compression_*.go compresses values at the leader, maintains the dictionaries, and decompresses for readers.
// keyspace*.go keeps a regional keyspace at its sites.
package replica
