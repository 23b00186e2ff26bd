# Fast freezes

**Problem.** A scheduled freeze stopped purchases after 524 ms on world40, although the longest one-way delay is 150 ms. An unscheduled write stops the reads of the
old value as soon as its intent arrives, but they then wait for up to 450 ms. With every write unscheduled, 23% of the checks [waited](scheduled-visibility.md).
So the leader must know which keys nobody is reading, at any site.

**Decision.** An urgent write is unscheduled if its keys are cold. Holders send samples of their reads with their renewals. No safety rule changes, because scheduled
and unscheduled entries could always share a log.

| world8, real processes on four shared CPUs, three alternating runs of 30 freezes | Last old value, p50 | p99 | Reply, p50 | Cores of a non-voter |
|---|---|---|---|---|
| Scheduled | 512-516 ms | 597-610 | 516-524 | 0.11, 0.14, 0.12 |
| About 40 urgent freezes a second | 256-258 | 308-316 | 360-365 | 0.13, 0.14, 0.16 |

Unscheduled messages are sent at once, which is the likely cause of the extra CPU time. That of the voters was within the noise. Sampling adds 14 ns to a check (`BenchmarkSampleCheck`).
In ranges that always have scheduled writes in progress, `TestFreezeTime -topology world40` gives 230 and 315 ms for the last old value, but 483 ms for the reply: visibility is a prefix of the log.

## Which keys are cold

`TestColdFreezesDelayFewChecks`, extended to 90 s, starts 10,000 checks and 100 freezes a second on an idle world8, both with Zipf keys. The cells count the checks that waited over 20 ms,
for 5,000, 100,000 and 100 million cards. A p99.9 of 5 ms allows 10 a second.

| Samples for each 50 ms | New traffic weighs more | First second | Seconds 1 to 30 | Seconds 60 to 90 | Unscheduled freezes, of 9,000 |
|---|---|---|---|---|---|
| Up to 32 | No | 332, 124, 207 | 182, 127, 82 | 36, 29, 18 | 1,481, 3,472, 5,718 |
| Up to 32 | Yes | 196, 68, 62 | 82, 44, 37 | 26, 28, 15 | 1,056, 3,053, 5,363 |
| Up to 128 | No | 263, 86, 204 | 71, 80, 47 | 12, 13, 8 | 881, 3,050, 5,318 |
| **Up to 128** | **Yes** | 186, 58, 61 | 9, 10, 8 | 6, 19, 10 | 387, 2,467, 5,022 |

- **The first second remains.** A freeze that is sent before the first read of its card is cold by any rule, and the reads that follow wait. On world40 that was 167 to 388 checks.
  It needs cards that nobody has read or written for a minute, and whose reads and freezes start together. A preload or a warm-up prevents it.
  A slow start of unscheduled writes would too, but would slow the first freezes on a quiet cluster, which are the ones that matter.
- **A threshold of one read** would delay fewer checks, but a card is usually frozen just after a thief has used it. Ten reads in 30 s allow for that.
- **A sample counts as at most four reads,** so that one sampled read at a busy node does not make a card hot. A limit of six changed no result at these rates.
- **Polls.** A client that polls for its own freeze can make the key hot before the proposal reaches the leader. A key that became hot after the command therefore counts as cold.
- **A new leader** waits 5 s and not a minute, so it can miss a recent write. The reads decide whether anything waits, and those it learns again. Tracking at every voter would cost five times the memory and samples.

## What it costs

**The slowest check is no longer bounded by the clock.** On world40 at 30,000 reads and 600 writes a second (commit 317fc924, the first row's sampling, 32 quiet cores), the slowest check of three runs took 278, 6 and 215 ms,
against 6 to 12 ms for release b1d367f. The worst site's p99 was 2.08 to 2.24 ms, against 2.08 to 2.88. The long waits are those of checks of a card that is being frozen, where a scheduled freeze would still have allowed the purchase.
With the final sampling, the slowest checks took 95 to 106 ms, and the p99.9 was 3.4 to 4.1.
The benchmark makes this far more frequent than an issuer would: a third of its ordinary writes are freezes.

The fault suite bounds the slowest check, so it makes only the keys of its probe urgent. Exempting the checks of cards with a freeze in progress would have exempted the hot cards too, which always have one.

## Found on the way

- The purchase script declares the freeze flag, so every purchase was urgent, and could use up the rate that is reserved for freezes. Scripts are now urgent only by their connection.
  For the same reason, the leader records the keys that an entry writes, and not those that its command names.
- Holders took no transit sample for half a second after an unscheduled entry, a rule from before the feed of uncommitted entries. With frequent freezes, admission would have lost that signal.
- A first count of checks over 5 ms suggested four delayed checks a second in the steady state. It was the same without any unscheduled write: those were waits for the simulated clocks.

## Not built

- **A reply at release** answered after 371 ms instead of 508 in a busy range, in a prototype. The entry's timestamp then follows its reply, so a restore to a time between the two would omit an acknowledged freeze.
- **Intents sent by the origin** would reach about 165 ms by a model, but change five rules and about double the messages.

## Mass freezes

100,000 cards from Sydney on world8, in bulk mode. In the first two rows, all eight nodes shared four CPUs with other work.

| Method | Seconds | CPU seconds of all nodes |
|---|---|---|
| One `SET` for each card, with `redis-cli --pipe` | 22.7, 17.0 | 69, 54 |
| **One transaction for each slot,** by `RunPipeline` | 3.9, 3.6; on a busier machine 5.6, 4.5, 6.4 | 10, 9; 15, 12, 15 |
| The same on 32 quiet cores | 3.2, 3.2, 3.0 | |
| `bench --mass-freeze` there, with one `MSET` for each slot, under load | 2.9, 2.8, 2.7 | |
| The same batches in the simulator, which charges no CPU time (`TestMassFreeze`) | 2.3 | |

An entry costs far more than a small value, and there are only 16,384 slots, so the batches needed no change of the server. The simulator's 2.3 s are the ramp of the bulk rate, which starts low to protect the checks.
There, no check waited, and every single freeze took effect within 350 ms. On the four real CPUs, single freezes kept 254 and 315 ms, but the check p99 rose from 3 to 25 ms.
The lead is longer during such a rise, so other writes take up to 300 ms more, and so do the reads that wait for a single freeze.

### The checks waited in the process that sent the freeze

On 32 quiet cores, the check p99 during a mass freeze was still 61, 25 and 20 ms, so shared CPUs were the wrong guess. `scripts/measure-mass-freeze.sh` adds the control, and can freeze from another process.
The control was as slow as the checks, at all sites and only in the first second, and the nodes logged no more slow reads than beside the other process. The cause was one loop in `bench` that started 16,384 goroutines,
behind which its checks waited. `RunPipeline` had the same loop, so it would have delayed the checks of any application that also froze cards.

Three runs each on 32 quiet cores, in ms. The first row is from another machine of the same kind:

| Who freezes, and how it starts the batches | Seconds | Check p99 of the first second | Of the worst second | Lateness of a timer in the freezing process, p99 |
|---|---|---|---|---|
| `bench`, in one loop | 2.9, 2.8, 3.0 | 197, 45, 61 | The same | 129, 13, 19 |
| `bench`, spread over a second | 2.8, 3.0, 2.8 | 1.9, 2.6, 1.9 | 3.3, 3.6, 3.8 | 0.9, 1.0, 0.9 |
| **`bench`, each once the last has started** | 2.9, 2.9, 2.9 | 1.8, 1.9, 2.3 | 4.6, 3.1, 3.1 | 1.5, 0.9, 1.0 |
| The example, in one loop | 3.7, 3.3, 3.5 | 3.3, 2.8, 2.8 | 3.3, 3.6, 2.8 | 32, 34, 35 |
| **The example, each once the last has started** | 3.5, 3.4, 3.8 | 4.6, 3.3, 4.6 | 4.6, 4.1, 4.6 | 1.7, 1.4, 1.5 |

The wait for each start was chosen over the pacing, because it needs no rate. The example's rows had an added goroutine that timed a timer every 2 ms; without it, the first machine took 3.0, 3.2 and 2.9 s.

**A check p99 of 2 ms is still missed.** It is 1.0 to 1.4 ms in the seconds before and after the freeze of `bench`, and about 3 ms while the nodes apply 50,000 keys a second. Over all 6 s, the sites' checks had 2.0 to 3.4 ms,
and their controls, which do no work, 1.5 to 3.6. So the rest is probably a wait for a processor, and not one for a lease or a write. Up to four nodes also collect garbage in those seconds, for 4 to 25 ms.
The leaders slow a bulk load only once reads near 5 ms. A lower threshold was not tried: the simulator's ramp alone takes 2.3 of the 3 s, so the two goals leave little room together.
