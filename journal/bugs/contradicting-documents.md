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

## At `ef148fdb`

A second review listed 26. They were resolved as follows.

| Subject | Resolution |
|---|---|
| The 4 s bound | guarantees.md names its need for CPU time and bandwidth, and redis.md the exception of bulk mode. The proxy's large reads are a bug |
| Write resumption; waits of reads; slow machines | Stated once, in guarantees.md, with the causes of waits that only policy.md had |
| Large clusters; the loss of voters | Fixed: the site lease is withdrawn |
| Hot tags and urgent writes | Wording: the pages promised more than admission does. The delays are a known issue |
| The Go client's errors, limits and paused machines; the proxy's | Wording: the package comment and the pages omitted exceptions that others had |
| Any node for any key; regional independence; bulk loads; every write in the stream | Wording: each names its exception, and "serves" is defined |
| Users during an upgrade, `deployment_id`, copies from `init`, health checks, users of the admin port | Wording, after a look at the code: one of the two pages was wrong |
| `memory_limit`, restores, `store.corrupt`, deletes on full disks, standbys and `recover`, the minor ones | Wording |
| The README's second block | It waits for the cluster, and was run as a script |
