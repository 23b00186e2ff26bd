# A slow machine must delay no other site

**Problem.** Postponed visibility keeps reads fast while one node pauses, but every write still waits for that node. The pauses then
raise the lead, and a pausing voter lost and regained its leaderships for ever.

**Method.** Real processes with the round trips of world8, 1,024 ranges, 600 writes a second and one card with 100 of them. Clients use only
the unaffected nodes. Pauses are `SIGSTOP`, and starvation is a control group's quota of a third or less of the usual CPU time. Each figure is one run of 12 to 22 s on a
shared machine, whose own noise put the hot card's p99 at 3 to 19 ms. `TestSlowNodeDelaysNoOtherSite` and `TestSlowVotersKeepServing` have the same faults in the simulator.

## One slow node

Write p50, and the hot card's check p99, in ms. Without a fault the write p50 was 501 to 511.

| Fault | Neither | Postponement alone | With exclusion and handover |
|---|---|---|---|
| A non-voter pauses 300 ms every 2.3 s | 527; 214 | | |
| The same every second | | 730; 19 | 487; 6 |
| A non-voter is starved | 711; 61 | 730; 6 | 495; 8 |
| A voter pauses 300 ms every 2.3 s | 527; 194, 837 elections | | |
| The same every second | | 635; 11, 847 elections | 526; 9, 205 elections |
| A voter is starved | 554; 289 | 528; 10 | 526; 7 |

So postponement protects the reads, and only exclusion the writes. In the simulator, postponement alone raised the write p50 by 24 to 42% with a pause every second,
by 3 to 6% with one every 3 s, and by at most 3% with one every 8 s. Exclusion costs the site its local reads, so it starts only below 3 s. With a
pause every 4.3 s and no exclusion, real processes had a write p50 of 505 to 512 against 498, and a hot p99 of 2.7 to 3.2.
On world40 a pausing non-voter gave 522 and a voter 524, against 521.

A voter hands over much sooner, since that costs nobody anything. In the simulator, a voter that paused every 3 s caused 18 to 42 elections of 32 ranges before, and 6 or 7 after.

**Who measures.** Considered and not built:

- **Each voter times the holder's requests.** A retransmission on one path looks the same, voters would disagree, and each must discount its own pauses.
  The node itself knows, and all voters then have the same number.
- **The lateness of the node's timers alone.** A node that its own load saturates would be excluded, which sends all its reads through the engine and keeps it saturated.
  The CPU time that the process used is therefore subtracted. The price: a starved node that still gets half a core or more may go undetected.

## All voters slow

| Fault | Before | After |
|---|---|---|
| Pauses of 300 ms every second; simulator, 32 ranges | 153 elections | 0 to 18 |
| The same on real processes | 582 elections, no failure | 410, no failure |
| 60% of the CPU time; world40, 512 ranges | | 105 elections, no failure, write p50 733 |
| A quota of 11 ms in 100, without and with shedding, side by side | 64% of hot checks and 76% of writes fail; 1,511 elections | No check and 18% of writes fail; no election |

The 410 are the ranges of the first two voters to pause, before any timeout has adapted. A pause during a log write used to count as a stalled disk.

Admission never falls below 500 writes a second for each leader, which starved voters cannot carry, so a starved leader now refuses writes while its releases are late.

**What still fails.** With a quota of 8 ms in 100, about a quarter of the usual CPU time, the leases lapse even though 90% of the writes fail. Shedding took the
failed checks from 48% to 6%. Five voters beside eight busy loops on one CPU get as little.

## Flapping

A holder whose grants lapsed twice in a minute waited 4 to 16 s, because a lapse used to stall reads everywhere. Now it stalls only writes, for under a second, so lapses
that are 3 s apart need no penalty, and the wait follows the interval between them. In the fault suite, a flapping non-voter was normal 0.3 s after its last
connected period of 0.9 s, and a voter 1.4 s after.
