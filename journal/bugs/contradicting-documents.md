# The documents contradicted each other

**Found by** a review (by a model) that listed every promise of 15a9483.

**Symptom and cause.** Fifteen promises were stated on several pages, and a later change had qualified only one of the copies.

| Subject | Resolution |
|---|---|
| Write resumption | Stated once, in guarantees.md. The cases that miss it are bugs |
| The 4 s bound | The proxy and restarted nodes were fixed. The remaining cases are bugs |
| Overload | policy.md's goal is about excess writes. Reads that fail at saturated voters are a bug |
| Automatic recovery, `--if-lossless` | Copied directories are now detected. The pages name the assumption about disks, and the undetectable restores are bugs |
| A restarted voter | Wording: guarantees.md and operations.md now follow R6, which blocks a rebooted voter while another is missing |
| Reads during a failure, slow nodes, half-open connections | Wording: the changelog had omitted the limits of policy.md and network.md |
| Full disk | Fixed: a node waits instead of exiting, and a paused voter resumes |
| Pipeline order | Fixed by write deadlines |
| `user` commands | Fixed: a local edit needs `--offline`, except for `add` |
| Restored transactions | Wording: the restored state is a consistent cut, but a key that a client has written since is never overwritten |
| Unscheduled writes | Wording: wall time affects their latency, not their linearizability |
| Health checks, disk size, `range_count`, the example's addresses, a link | Wording |

**Cost.** None. **Tests.** Those of the named fixes; the wording has none.
