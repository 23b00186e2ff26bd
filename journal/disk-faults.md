# Disk faults and membership changes in the fault suite

## Problem
No process-level test slowed a disk or failed an fsync. A file size limit stood in for a full disk: it gave `EFBIG`, needed
Linux, and also limited the node's own log. Faults during a membership change had one end-to-end test, without the promise clients.

## Design
`diskfault.Injector` wraps the file system under the Raft log and the store, only in a node with `--emulate-wan`. The
alternatives were not built: device-mapper and a small tmpfs need root, and FUSE needs a device and a dependency.

- **Only one sync fails**, as on Linux, where a retry succeeds. A persistent error would hide a node that ignores the first one.
- **A write that meets `ENOSPC` stores its first half**, so the restart meets a torn record.
- **`hung` blocks writes too**, because blocked syncs hardly affect a non-voter.
- **Faults start after the log and the store are open.** A stall during the start would keep the admin port, and so the repair, unreachable.
  A start on a full disk is therefore not covered.

Two assumptions were wrong. A non-voter does not sync every checkpoint interval, but every few MiB of writes, so `n-bad-sync`
forces a sync with SIGTERM after 10 s. For the same reason a failed sync at all nodes left the non-voters running: without
voters they had nothing to write.

## First results
World8 on three shared cores, `--ranges 64 --scale 0.02 --keys 3000`, one run each, on the engine of commit `804f225`.
No wrong answer, and no failed write at an untouched site.

| Slowest write at untouched sites, ms | Non-voter | Voter | Two voters |
|---|---|---|---|
| Target | 1,200 | 1,500 | 2,001 |
| `slow-disk` | 673 | 541 | |
| `stalled-disk` | 527 | 856 | 1,098 |
| `hung-disk` | 527 | 823 | |
| `full-disk` | 873 | 795 | 1,787 |
| `bad-sync` | 829 | 1,143 | |

The new scenarios found three defects in that engine.

| Scenario | Effect | Cause |
|---|---|---|
| `v-slow-disk` | A voter with 300 ms syncs still led its ranges after 30 s | Only a log write of more than a quarter of `lease_period` counted as impaired |
| `change-move-voter`, two nodes per site | In 6 of 10 episodes, 5 to 20 writes timed out at the site that gave up the voter role, also with no fault in force | The removed voter fed itself from a Raft log that no longer grew. The lag made it congested, which tripled the wait for another source to 6 s |
| `node-*-stop` | Each of 6 graceful stops left writes `UNCERTAIN` at the other node of the site | That node kept forwarding to the one that was stopping |

The first two did not recur after the failover changes of commit `5fe394f`: `v-slow-disk` passed in one run, and four
episodes of `change-move-voter` failed no request at an untouched site, although one write took 2,067 ms.
