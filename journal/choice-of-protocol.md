# Choice of protocol

**Problem.** Forty sites must read locally and linearizably while 60,000 writes a second arrive from everywhere. Three
things break known lease protocols at that size: renewal traffic, a silent holder, and hot keys.

**Choice.** Quorum leases granted by the voters, per node pair, with the intents of all writes on the grant stream.

The alternatives were compared before any code existed; none of them was built in this repository.

| Alternative | Why not | Evidence |
|---|---|---|
| A lease per range | 1,560 site pairs x 4,000 ranges x 2 a second is 12.5 million messages/s | calculated |
| Leases that a write revokes, or that follow traffic per key | 91% of the reads of a key written 200 times a second failed | measured on the Paxos Quorum Leases prototype |
| Leases from the leader | Every site stops reading for the length of an election | argued |
| Renewing until a failure detector fires | The stall is detection plus lease: 3.7 s in Bodega, 9 s in Quorum Leases | published |
| Grants that name a log position | A late feed blocks whole ranges instead of single keys | argued |
| Holders as Raft learners | 6.5 times the leader CPU with 35 learners, and each value leaves the leader 39 times | measured on etcd raft |
| Showing a value once a majority accepted it | A distant holder can return the old value to a later read | argued |
| Recovery with a vote floor | Lost writes through Raft's self-vote, and deadlocked with every node up | executable model |

## Where the implementation simplifies the first design

- **Visibility is a log prefix.** The design made each entry inherit `visible_at` from pending entries on its keys, and
  restarted a multi-key read up to three times before turning it into a log entry. With a card written 600 times a
  second, nearly every waiting `MGET` would have become a write. With a prefix, a read waits for one position and
  answers from any later prefix, and inheritance is only a latency optimization. Cost: an unscheduled write waits for
  earlier scheduled writes of its range.
- **The leader deduplicates writes.** The design bound a request to one term, and let the origin resend only after its
  own committed log showed a higher term: an election, a commit and a feed delay before the resend, about 1.6 s in all by
  calculation. Sequences that increase along every log let the origin send to all voters during the election. The
  argument is by induction over log matching: whoever appends an entry has checked the whole prefix before it.
- **Silent holders stay in the roster.** Eviction costs one entry per range, and as many to readmit: 8,192 entries per
  flap, each announced 200 times. Grant ages already make a silent holder free, so the voter just withholds grants.
- **No incarnation per range.** Discarding intents records a position that the log must reach before the lease resumes.
  That keeps the promise that the acknowledgements made, instead of invalidating them.
- **No ticks and no PreVote.** Leaderless reports do PreVote's job in one message delay instead of a round trip, and
  make every voter agree on the successor, so votes do not split.

## Baseline

Commit `97e16bc9717668c68e32a6eb91dee0b41fbb221f`, tagged `baseline`: Pebble, TCP, no scheduled visibility, no pacing of
writes. It already had release by every voter. world40 with 4,096 ranges on one 32-core AMD EPYC virtual machine,
non-voter data on tmpfs, 150,000 keys, 15 s per run (`leasekv bench --size stripe --scale 0.25`).

| Keys | Reads/s, writes/s | Check p99, worst site | Write p50 / p99 | Non-voter CPU |
|---|---|---|---|---|
| uniform | 30,000, 600 | 3.7 ms | 369 / 463 ms | 0.18 core |
| uniform, twice more, straight after the preload | 30,000, 600 | 319 ms; failed | 369 / 467 ms; failed | 0.18 core |
| uniform | 60,000, 1,200 | 5.9 ms (all sites 5.1) | 369 / 463 ms | 0.27 core |
| Zipf 0.99, four runs | 30,000, 600 | 315 ms in each; 23% of checks waited | 365 / 446-451 ms | 0.14-0.16 core |

No run had a violation. The 5 ms goal held at 30,000 reads/s and just failed at 60,000. The two bad uniform runs were
the aftermath of the preload, which had no backpressure: see [overload.md](overload.md). In the failed one a site never
regained its leases; the simulator later found a cause with that symptom, a snapshot that stayed pending for ever.
