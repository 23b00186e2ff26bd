# The tail of reads that wait for no write

**Problem.** An edge node with 4 CPUs answers 12,500 TLS checks a second and applies 30,000 writes a second. Checks of cards that are never written, the *control*, had a p99 of 1.7 to 2.2 ms.
A Valkey replica has 0.25 ms, which is the limit here: one thread that is 45% busy, with about 35 µs for a check. The protocol makes none of these reads wait.

**Method.** A shared machine was useless for this: 3 to 15% of steal doubled the p99 and more. The figures are from an idle virtual machine with 32 EPYC cores, Linux 7.3 and data on tmpfs.
One cluster had four edge sites with 4 CPUs and a generator each, so four variants ran at once under the same writes: 120,000 cards, Zipf 0.99, a clock bound of 1 ms, 10 s of checks.
The first run on each fresh machine had a control p99 of 3 to 7.5 ms in all its variants, and is omitted from the tables. Once the host withheld 104 CPU seconds; the other time it used 40% more of them, presumably for the first touch of memory.

## Causes

| Cause | Evidence |
|---|---|
| The kernel wakes a thread on a busy CPU while another is idle | `perf record -e sched:sched_switch -e sched:sched_wakeup` for 1.5 s: 2,900 of 12,600 wake-ups went to a busy CPU beside an idle one, and waited 365 ms in all, 285 of them for over 0.3 ms. Only 40 found every CPU busy. The thread mostly returns to its previous CPU |
| No thread is in the runtime's poller | A thread that returns from it with a goroutine wakes no other. The loop needed such a thread, and often a second wake-up, each of which can meet the first cause |
| A write interrupts the polling | Its handler leaves the loop and keeps the thread. In `go tool trace` on the shared machine, a new loop waited 0.12 ms for a thread at the median, and 2.3 ms at the p99 |
| tmpfs refuses `RWF_NOWAIT` | Every miss of the record cache counted as a read from the disk, and left the loop |

## Attempts

p99 of the control in ms, for each run:

| Variant | Control | Cores |
|---|---|---|
| Before | 2.24 | 1.19 |
| Resident records of a tmpfs are read on the loop. All rows below include this | 2.16 | 1.19 |
| A time slice of 100 µs for all threads | 1.71, 1.92 | 1.17, 1.18 |
| The loop blocks in `epoll`, and a leaving handler yields its thread to the next loop | 1.58 | 1.11 |
| **The same with a slice of 100 µs for the loop's thread** | 0.93, 0.83, 1.42; on the next machine 0.97 to 1.28 in five runs | 1.00 to 1.12 |
| ... but the leaving handler keeps the thread | 1.18, 1.26 | 1.09, 1.12 |
| ... with a raw system call, whose processor the runtime never takes | 1.30, 1.04 | 1.09, 1.11 |
| ... with that slice for all threads | 1.08, 1.18 | 1.09 |
| ... with `SCHED_BATCH` for the other threads | 1.01, 1.50 | 1.08 |
| ... with `GOMAXPROCS=6` | 1.54, 1.81 | 1.11, 1.13 |
| ... with no further loop until a socket has waited 1 ms | 1.74, 1.25, 1.13 | 1.06 to 1.08 |
| **... with a nice value of -15 for the loop's thread** | 0.42, 0.57; with no further loop 0.62, 1.26, 0.44 | 0.99 to 1.11 |
| ... with a CPU reserved for that thread | 0.54, 0.69; with no further loop 0.43, 0.46 | 0.98 to 1.04 |
| ... with both, and no further loop | 0.81, 0.56, 1.46 | 1.02 to 1.10 |

The slice alone does half of the job, presumably because EEVDF lets a thread preempt only while it has had less than its share of the CPU, and the loop often has had more.
The nice value is -10 in the product, so that an ordinary thread keeps a tenth of a shared CPU.

The reserved CPU needs no privilege, but overrides the operator's affinity, ends the runtime's updates of `GOMAXPROCS`, and makes the nodes of one machine choose the same CPU.
The commit "Reserve a CPU for the event loop" has it, and the next one removes it. A goroutine that is locked to its thread was not built: each yield would take two more wake-ups.

[The earlier wait that kept the processor](speed-limits.md#not-shown-to-be-at-a-limit) returned to the runtime's poller every millisecond, so it still had all of these causes.

## Result

A third idle machine, whose memory was touched first, ran the finished code. These builds also have the [steps that hot keys skip](../docs/policy.md#hot-keys) and the cheaper writes; "Before" has the old event loop and the old read from a tmpfs.
Each build kept its site and CPUs in all runs. p99 in ms:

| | Checks | Control | Cores |
|---|---|---|---|
| Before | 2.20, 2.02, 2.08 | 1.80, 1.64, 1.72 | 1.14, 1.04, 1.04 |
| Without the privilege for a nice value | 1.51, 1.29, 1.71 | 0.81, 0.70, 0.95 | 1.05, 0.94, 1.02 |
| **Nice -10** | 1.25, 1.40, 1.36 | 0.63, 0.55, 0.68 | 1.05, 1.01, 1.02 |
| Nice -19 | 1.02, 0.99, 1.19 | 0.41, 0.46, 0.55 | 1.06, 1.03, 1.05 |
| Clock bound of 100 µs, before | 2.51, 1.83 | 1.96, 1.60 | 1.16, 1.03 |
| The same with nice -10 | 1.04, 0.75 | 0.62, 0.64 | 1.09, 0.98 |
| That bound on 2 CPUs, before | 6.80, 3.89 | 5.84, 3.55 | 1.03, 0.94 |
| The same with nice -10 | 4.80, 4.08 | 4.06, 3.76 | 1.03, 0.92 |
| A Valkey replica, alone on the machine | 0.34, 0.29 | 0.42, 0.28 | 0.62, 0.68 |

Nice -19 is faster in every run. It leaves an ordinary thread 1.4% of a CPU while the loop runs there, and was not tested on a machine that is short of CPU. The commit "Lower the event loop's nice value to -19" has it, and the next one removes it.
**Two CPUs gain nothing at this load.** Presumably the other processor is busy at most decisions, so the loop parks.

## When the loop blocks

A thread in a system call keeps its processor unless the monitor thread sees the same call twice, which short waits never allow. So a blocking loop could take a whole processor from a busy node.
Every 4 ms, `waitPolicy` therefore reads the runtime's count of running goroutines, and the loop parks as before unless a processor is idle. That also covers one CPU, and loops on all processors, which would leave the peers' sockets unpolled.
The loop yields at the same interval, because the monitor thread would otherwise preempt it after 10 ms.

One node on a shared machine, old and new in turn, in thousands a second. Rounds with heavy steal are omitted:

| | 2 CPUs, before | After | 4 CPUs, before | After |
|---|---|---|---|---|
| `GET` on 100 connections | 77, 78, 87 | 89, 91, 92 | 148, 152 | 167, 161 |
| The same in pipelines of 16 | 456, 465, 459 | 509, 482, 484 | 787, 999 | 929, 985 |
| Saturating `SET`s beside 8,000 `GET`s a second | 14, 18, 16 | 17, 20, 17 | 45, 42, 38, 43 | 41, 37, 34, 42 |

On the idle machine, the last row with 4 CPUs was 46, 44 and 46 before, and 47 and 43 after.

At 750 reads a second, blocking changed the CPU time by +2 to -25% in noisy runs and gave no clear gain in latency, so the threshold is 1,000.

## Reads that miss the record cache

With a cold record cache on tmpfs and no writes, the changes together took a node from 1.02 and 1.09 cores to 0.60 and 0.63. [The goroutine for each read from the disk](stalled-disk-reads.md) came after `ef148fdb`, and
`scripts/measure.sh` keeps the non-voters' data on tmpfs, so that is the likely cause of [the unexplained rise of the p99](cost-of-fixes.md#at-ca5851c2-against-ef148fdb). It was not isolated there.
A read makes no hypercall on these machines, which have no `/dev/ptp_kvm`.

For a real read from the disk, growing the new goroutine's stack was 4.5 to 4.9% of the node's profile. Workers are now reused, and it is 0.1%: 228, 212 and 208 µs for a `GET` became 218, 197 and 210.
The scheduler and the monitor thread remain 35% of such a read. Resuming it on the loop would save one of its three wake-ups, and was not built.

## What remains

A temporary log of the loop's states attributed each control read over 0.45 ms. In percent of all, with a nice value of -15 and without one:

| The loop was | Slice only | With nice | Why |
|---|---|---|---|
| Running short handlers | 1.1 to 1.6 | 0.45 to 0.55 | The reads that a step of the grid releases, about 25 µs each, and the backlog after any row below |
| Blocked in `epoll` although input had arrived | 0.7 to 1.4 | 0.05 to 0.14 | It was not yet running. A thread in the kernel cannot be preempted with `preempt=none` |
| In one long handler | 0.4 to 0.6 | 0.22 to 0.25 | Presumably preempted, or in a page fault |
| Parked | 0.1 to 0.2 | 0.08 to 0.13 | All processors were busy, as during the 3 to 13 ms of each collection |

The first read that waits for the clock ends 1.34 ms after its step, of which the clock's interval is at least 1.16 and an ordinary reply 0.09. So the loop adds under 0.1 ms, and then 25 µs for each earlier read of that step.

A check's CPU time is mostly outside the node's code: sending 25%, sleeping and waking 10%, TLS with its receive 18%, and stalls for memory about 10%. It makes three system calls and `gettid`.
