# What the bug fixes cost together

Each `bug-*.md` has its own cost in availability and formats. Without a fault, the fixes have no measurable cost in speed.

15a9483 and the fixed code ran alternately, three times each, on two otherwise idle 32-core AMD EPYC virtual machines. The commands are `scripts/measure.sh` for world40,
as in docs/benchmarks.md, and `scripts/compare-writes.sh leasekv`. No request failed.

| | 15a9483 | 1b3d526 | 15a9483, 30 s | 96aefb0, 30 s |
|---|---|---|---|---|
| Check p99 at the worst site, ms | 2.11, 1.71, 1.70 | 1.71, 1.79, 1.90 | 2.75, 2.53, 2.88 | 2.59, 2.85, 2.14 |
| Write p50, ms | 524 | 524 | 524 | 524 |
| Thousands of writes a second | 44.0, 49.5, 50.7 | 51.9, 48.5, 51.3 | 42.8, 48.5, 49.5 | 48.5, 50.5, 48.6 |

The machine matters more than the commit: on a third, 15a9483 had a check p99 of 2.14, 3.30 and 2.00 ms, and a write p50 of 524, 532 and 524 ms.
These runs have no TLS, so they omit the confirmation of users at each command. They also omit the proxy, and a sole voter's second fsync.

## A store of real size

```sh
go test -tags long ./internal/e2e -timeout 30m -run TestLargeStoreKeepsEveryKey -card-size 2048 -card-duration 10m
```

At 5649869, three voters and an edge site with 1.1 million cards of 2 KB answered 68 million checked reads beside 6.8 million overwrites, deletes and expiring writes.
After a rolling restart, a crash of all nodes and a replaced disk, every key was right at every site.
