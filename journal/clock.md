# Measured clock sources

Scheduled visibility needs an error bound for the wall clock. A stated bound is only as good as the operator's word, and
after a step it can recover only if the clock steps back.

| Option | Result |
|---|---|
| chronyd's tracking data over its UDP command socket | Chosen as the default. It needs no privilege. One poll per second; a poll took 78 µs of CPU, the fake server included |
| `adjtimex` | Kept as `kernel`. `maxerror` grows by 500 ppm, so a 16 s update interval alone gives 8 ms |
| chronyd's Unix socket, or running `chronyc` | Not built: the first needs chrony's user, and the second a process per poll |

Against chronyd 4.3 on loopback, started with `-x` and polling four times a second, the bound was 16 µs at the server,
and 795 µs falling to 28 µs at a client. A client configured 20 ms wrong reported more than 20 ms. The synchronized case
of `adjtimex` is tested with constructed values only.

## Steps

Trusting the next poll after a step is wrong. chronyd does not notice a small external step until its next NTP exchange,
so it keeps reporting the old bound. It also fits a line through its samples, so one new sample need not show the whole
step. The node therefore waits for three changes of chronyd's reference time, counted from a poll that began after the
step. Three is the least that chronyd fits a line through; fewer were not measured. Recovery took 4.0 s in the test, and
takes over three minutes at chronyd's default interval of 64 s.

Meanwhile the bound is [widened, and lost only after a large step](bugs/small-step-loses-clock-bound.md).

An emulated offset is invisible to chronyd, which would vouch for the wrong time. The clock adds it to a measured bound.

## Local references

`local stratum` makes chronyd report zero error. That is true for the one server that all nodes follow, and false for a
client that has lost its sources and falls back to it. The tracking data cannot tell them apart, so the operator must:
`chrony_allow_local` is off by default.

## Limit

A bound above 100 ms counts as none. A leader adds its bound to the latency of every write, whereas a leader without a
bound hands its ranges to another voter. The value is a judgement, not a measurement.
