# Deduplication records

## Problem

The Go client resent a write under `ONCE`, with an automatic ID key for each command. Those were ordinary keys, and an independent test of ef148fdb traced eight bugs to that:
[a repeated debit](bugs/abandoned-attempt-runs-after-success.md), [a transaction in two parts](bugs/resent-transaction-runs-in-two-parts.md), [a dependence on wall time](bugs/clock-step-repeats-increment.md),
[disclosed values](bugs/id-keys-disclose-replies.md), [a full index](bugs/id-keys-fill-index.md), and [false denials and refusals](bugs/id-keys-get-writes-refused.md).

## Options

Only the last was built. The others were rejected by reading the code.

| Option | Why not |
|---|---|
| Keep ID keys, and add more exceptions | The existing exceptions were the source of half of the bugs |
| One hidden record for each call, deleted by an entry. This was the plan | At 5,400 calls a second it keeps about 450,000 records, and each deletion leaves a tombstone for at least 50 s. Those tombstones also shorten the retention of real ones, which deltas and `WATCH` need |
| The same, but each store drops records without a tombstone | It needs a new kind of purge in the value log, its hints and checkpoints, and in the repair of a record that the other voters have dropped |
| A ring of records that the leader allocates | A new leader would have to read the whole ring before its first write |
| **One record for each session and range,** which the session's next call overwrites | Chosen. It is the client session of Raft's dissertation, with a pool of sessions in place of a window of sequences |

## Design

- The client keeps a stack of idle sessions for each 32 slots. A range thus has about as many records as there were calls in flight, and a steady load deletes none.
  A call takes its session when it is first sent. At first it took it at its start, so in an overload the records followed the calls that waited in the client.
  The worst case is a client that writes each range less than once in 75 s. Each of its calls then creates a record and a tombstone, as an ID key did.
- A higher sequence stops the late attempts of all earlier calls. The random nonce keeps two clones of a process from taking each other's replies.
- `CLIENT CALL` stands inside `MULTI`, because released nodes refuse `CLIENT` there and abort the transaction. As a prefix, like `CLIENT DEADLINE`, its refusal would let the write run without a record.
- The record's key is a reserved prefix and a hash of the user and the session. It is not one of the request's keys, so no pattern, keyspace, urgency or growth rule sees it.
- The index marks such a key by the low bit of its fingerprint, which was always 1. That needs no new file format, and keeps `DBSIZE` one atomic load. A special expiration time was the first idea, but clients can store every value of that field.
- Every voter notes each range's position every 15 s. After 75 s on its own elapsed clock, a leader deletes the records up to that position. Finding them scans the range's index, but reads no other record.
- Every attempt names the keyspace, not only a resend, because an abandoned first attempt can also run after the keys have moved. The leader checks it.

A wrong guess: the removal first skipped the records of queued proposals. No mutation of that could be detected, because a voter drops a proposal after 3 s. It now only drops those first.

## Measurements

With 5,400 increments a second of one key, a node stored 7,581 keys after 230 s, and 13,630 at most. With ID keys it stored 930,000.

Three voter sites with one CPU each took 2,100 increments a second of 100,000 keys for 45 s, from the released client and from this one, alternately:

| Client | CPU seconds of the nodes | Median latency, ms | Worst p99 of a second, ms | Stored keys, with about 61,000 counters |
|---|---|---|---|---|
| ID keys | 47.6, 48.0, 45.0 | 502, 500, 500 | 1,034, 615, 625 | 126,000 |
| Records | 48.3, 40.7, 47.0 | 503, 499, 500 | 1,005, 608, 740 | 67,000 |

The differences in CPU and latency are within the noise of that shared machine. The cost of scanning a large index every 15 s is not measured.
