# Steps, disputes and paused machines

Three clock faults gave wrong answers on real processes. [docs/protocol.md](../docs/protocol.md#wall-time) has the resulting rules.

## A step at every voter

A voter withheld its time after a step. After an emulated leap second no voter had a time, so `SET EX` failed and expired keys stayed readable.
A voter now reports its system time, as one without a source always did. The cost: a majority of voters that step forward together by mistake
expires keys early, which is outside the assumptions, and which a measured source did anyway after three updates. Reporting the interval between
the old and the new time was rejected, because any step over 5 s would still stop `SET EX`.

## A disputed source

With a source 60 ms fast and 40 ms of asymmetry, both witnesses were wrong, and 20 of 20 freezes were stale elsewhere although the node reported the
dispute. Beyond a gap of 5 ms the interval now contains the causal witness: 0 of 20. The cost is that a site with a source 35 ms wrong waits
about a round trip for a key being written, instead of 37 ms. The threshold of the report, 2 ms, would put that cost on sites that still meet the read target.

## A paused machine

| Option | Result |
|---|---|
| The disruption marker of `/dev/vmclock0` | Chosen where it exists. One load per read. The suspend margin of 2 s is too short above a `lease_period` of 4 s, so the margin is the longest lease |
| Compare the voters' wall time | Rejected. It travels only in answers to renewals, so the first sign comes a round trip after the resume. A leap second or one wrong source would end all leases |
| Compare the voters' elapsed time | Chosen. Every lease message has it, including the intents that queued during the pause, and the wire format is unchanged |
| On detection, advance the elapsed time as for a suspend | Rejected. Other nodes would take a voter's jump for a pause of their own, and two voters would alternate for ever. Grants are discarded instead, and a voter reports its time without its suspends |
| Require a majority of voters | Rejected. A node that hears one voter has a sign |

A voter of wire version 6 reports its suspend margin, so during an upgrade its suspend costs the holders one needless renewal and an alert.

**Wrong guess:** that the reset of the lease streams after a long pause ends the leases. It ends the covers. The grants from before the pause
survived, and counted again under the new stream's covers: the scenario `machine-pause-outlasts-lease-stream` read a stale value after the reset.

Random seeds include reported migrations, and fail on any detection without a pause. Unreported pauses are scripted only, because reads before the first sign can be stale.

Under QEMU's `stop` and `cont`, without the device and at a round trip of 100 ms, the guest detected three of three pauses of 3 s, and none of three of 100 ms.
A `GET` that was queued at the resume still preceded the detection: four of the six pauses gave one or two stale reads, within 53 ms, against three of six
before the change. That is one run each, on a shared machine. For a connected guest, the detection therefore adds the alert and no measured protection.
The marker has run only against a mock file.

## The width of the visibility interval

A read of a hot key waits for up to the width of the interval. Its p99 rose by 0.8 ms with the witness. These widths are in virtual time: world40 in the simulator,
a bound of 1 ms, exact oscillators, 40,000 samples a row. The last column applies the error formula of `ReadFast` to the time since the engine's last call.

| Clock errors | Jitter | Writes/s | `Read`: median, p99 (ms) | `ReadFast`: median, p99 (ms) |
|---|---|---|---|---|
| None | None | 600 | 2.10, 2.12 | 2.53, 4.21 |
| None | 1 ms | 600 | 2.20, 2.34 | 2.62, 4.26 |
| Up to 0.8 ms, as in a dev cluster | None | 600 | 2.47, 2.86 | 2.79, 4.19 |
| The same | 1 ms | 600 | 2.54, 2.96 | 2.86, 4.20 |
| The same | 1 ms | 10 | 2.52, 2.96 | 3.24, 7.29 |

The source alone gives 2.00. The excess has three parts:

- **`ReadFast`,** 0.3 ms at the median and 1.2 ms at p99, which `clock_bound_ms` does not show. It allows 12% of slew since the last exact reading, and the witness
  inherits that. Such reads entered the engine without having to wait. A read that finds a blocker now takes an exact reading first, which removes this part.
  The gain in latency was not measured.
- **The real difference between the clocks,** 0.35 ms at the median and 0.7 ms at the worst site. Every point of either interval can be the true time when only
  that one is right, so nothing narrower is safe. It vanishes with accurate clocks. Using the voters' midpoints instead of their intervals would remove it, but two
  nodes could then disagree by up to the bound.
- **Drift and jitter,** 0.1 ms each. Halving the assumed drift would gain 0.05 ms, and weaken the witness.
