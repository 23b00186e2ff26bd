# Input to Raft

## Problem

etcd raft panics on inconsistent messages and storage, and the engine passed both on unchecked. One peer with a restored disk or a
bug could stop every voter. Reading each panic of the library gave the cases in `replica/raft_input_test.go`.

## Options

| Option | Decision |
|---|---|
| `recover` around Raft | Not built: the state after a panic is undefined, and a bad voter change panics only when it is applied, after it is durable. |
| Validate at the boundary | Chosen: `raft_input.go` and `voter_load.go`. An entry is still decoded once, on receipt. |
| Keep the valid prefix of an inconsistent log | Not built: any field may be the wrong one, and a false high term would win the recovery. The whole log counts as lost. |

## Findings

- Checks against the engine's log were not enough: it lagged Raft's until the next `Ready`, so a truncating append and then a
  heartbeat passed the check of the commit index. Replaced entries are now recorded at once.
- The property test found a stored lineage that extends beyond the applied position. The node ran, wrote undecodable metadata,
  and failed at its next start. That range state is now refused at once.
- In 2 of 7,500 runs, a leader whose stored copy had another voter set than its log proposed an empty set. It now checks its own changes.
- A well-formed false statement, such as a term of a later epoch, passes validation.

`go test ./internal/engine/replica -fuzz FuzzArbitraryInput` searches further. `internal/core/consensus` pins the library's undocumented behavior.
