# A full index at the lowest memory limit refuses overwrites

**Found by.** An independent tester (a model) of load.

**How it shows.** With a `memory_limit` of 64 MiB and a full index, a part of 2,400 overwrites a second gets `TRYAGAIN`.

**Cause.** The heap's limit is 44 MiB. One profile had 57 MiB in use: 19 of index, 6 of socket buffers, and about 17 of Raft log and queued writes. Go's collector then took half of the CPU time, which kept the queues full.

**Tried, and not kept.** All runs had a load average of about 100 or more.

| Change | Refused |
|---|---|
| None | 33%, 47% |
| Queues of half the size | 21%, 25%, 26% |
| Socket buffers outside the heap | 27%, 44% |
| Both | 29%, 39% |
| None, with an empty index | 0%, 14% |

A smaller share for the index would refuse keys that fit today. The bug stays open.

The peak resident size in such runs is 82 to 85 MiB, of which 24 MiB are the executable's pages in the page cache, which `memory_limit` excludes.

**Test.** `TestFullIndexRefusesNoOverwrite` (tag `long`), expected to fail.
