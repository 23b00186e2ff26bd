# The cluster tests needed up to 15 GB of disk space

**Found by** CI, where about 30 tests failed with "out of disk space" while about 5 GB were free.

**Cause.** No limit depends on the size of a large disk: a node's reserve is at most 1 GiB. But each node preallocates 64 MiB, no setting lowers that, and the
end-to-end tests ran as many clusters at once as the machine had CPUs. These are the sums of the largest tests' peaks, sampled with `du` every 2 s:

| Parallel tests | Without the tag `long` | With it |
|---|---|---|
| 32 | 7.3 GB | 15 GB |
| 8 | 2.5 GB | 6.0 GB |

The largest serial test takes 2.0 GB, and the demo 0.6 GB. Go's build cache needs several GB more.

**Fix.** The package's default for `-parallel` is at most 8.

**Leaks.** A whole run left only SeaweedFS's logs in `TMPDIR`, and the client tests left their runtime directories. Both are now removed.
`leasekv-e2e-*` and `leasekv-client-*` remain only if the test process is killed or panics, and a failed fault suite keeps its results on purpose.
