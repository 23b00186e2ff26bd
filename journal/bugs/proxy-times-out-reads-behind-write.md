# The proxy timed out large reads behind a write of their slot

**Found by** an independent tester (a model) of the clients and the proxy.

**Symptom.** Of one `SET` and 6,000 `GET`s of 1 MiB in its slot, about 5,500 got `TRYAGAIN`, and the connection's next writes got `UNCERTAIN`, for 20 to 28 s after 8,000 reads. Without the `SET`, and at `15a9483`, none failed.

**Cause.** Such reads are ordered requests, whose timer ignored `largeReplyAt`. The link kept transferring the discarded replies, and kept taking writes.

**Fix.** An ordered request waits while its link transfers large replies for an unanswered read, as a batch does. A link whose read has expired takes no further requests, unless its node has no write deadlines.

| `SET`, 8,000 `GET`s, `SET` (one run each) | Failed reads | The last `SET` | The next `SET` |
|---|---|---|---|
| `15a9483` | 0 | `OK` | `OK` |
| Before | 5,954 | `UNCERTAIN` | `UNCERTAIN` |
| After | 31, by the [memory limit](proxy-discards-large-replies.md) | `TRYAGAIN` | `OK` |

**Cost.** These reads can take [over 4 s](concurrent-large-reads-time-out.md) too. A write that is pipelined behind them keeps its deadline, so its node refuses it if it reads it too late.

**Tests.** `TestRequestsBehindAWriteDoNotTimeOutDuringLargeTransfer` and `TestWriteDoesNotWaitBehindTheRepliesOfExpiredReads`.
