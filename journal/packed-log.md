# Packed log entries, and what a write still costs

**Problem.** At 30,000 writes/s, Go's collector marked for 110 to 240 ms at a voter. The check p99 was 30 ms in the seconds with a collection, and 1 ms in the others.
Decoded log entries were 58% of the heap's objects. A voter retains 10 to 20 s of them, only for replicas that fall behind.

**Design.** Once the store has an entry, both logs keep only its data, term, kind, request ID and membership, in one array. The rare reader decodes it again,
and the senders of appends, feeds and recovery chunks decode only what they send. Separately, an origin encodes proposals in one reused buffer, and a node's
outbox to itself is reused and copied once, where it used to grow from nothing at each flush. The fingerprints of 932 simulated runs are unchanged.

## Results

All figures are from five CPUs of a shared AMD EPYC virtual machine, whose load average reached 190. **They do not show that the tail is fixed.**

| Measurement | Before | Packed | Also with the reused buffers |
|---|---|---|---|
| CPU ms of a collection with 200,000 entries: `go test -run '^$' -bench Collection -cpu 2 ./internal/core/rangelog` | 86, 56, 89 | 28, 48, 29 | |
| A sole voter on three CPUs, 15,000 writes/s and 5,000 checks/s: ms of marking in its last three collections | 61, 86, 67 | 42, 59, 49 | |
| The same runs: check p99 of the worst second, in ms | 17 | 14 | |
| Two more runs of each, on contended CPUs: ms of marking | 57-201 | | 73-327 |
| The same runs: check p99 of the worst second, in ms | 283, 78 | | 217, 59 |
| Seconds between collections in all those runs | 3.0-3.8 | 3.4-3.7 | 4.3-4.8 |
| Three voters and a non-voter, 4,000 writes/s, three runs with all builds at once: µs per write at a voter | 96-111 | 99-111 | 95-108 |
| The same at the non-voter | 36-39 | 38-40 | 37-39 |

So the CPU time of a write has not changed. After packing, 58% of a sole voter's remaining objects are the data of its entries, one allocation each.

## Where a write's time goes

The guess that copies and allocations dominate was wrong. In a profile of a voter that feeds two sites at 7,500 writes/s, copying was 5%, zeroing 1% and marking 2%.
The transport's senders were 10%, of which `sendmsg` took 4.3, AES-GCM 1.6, the copy into segments 1.5 and parity 0.9. The engine was over a third, spread across many functions.
The kernel's preparation of new pages, for the growing heap and for tmpfs, was a quarter, so a measurement needs a long warm-up. `scripts/measure-fan-out.sh` has one.

## Other options

| Option | Result |
|---|---|
| Huge pages for the whole Go heap, by `MADV_HUGEPAGE` and `MADV_COLLAPSE` | One run of both builds at once, 6,000 writes/s: voters 89-91 µs against 97-102, the non-voter 30 against 33. Not kept: [the first touch of a huge page](read-path.md) takes milliseconds, and the effect on the check's tail and on resident memory was not measured |
| Reusing the buffers that hold entries' data | Not built. Readers use those values without a lock until their replies are encoded, so each read would have to announce itself. It would save the zeroing, and make collections rarer |
| A leader allocates its entries' data from large blocks | Not built. It would remove most remaining objects, but rejected evaluations must not stay in a block that live entries retain |
| Segments that refer to their frame instead of copying it | Not built. At most 15% of the senders' time |
