# The Go client's backlog of writes outlasts a stall

**Found by** the [overload matrix](../request-matrix.md). At 70% of the capacity, writes through the Go client were late or failed 5 to 8 s after most stalls of 3 s. The matrix counts a write without a reply after 2 s more as failed.

**Cause.** The client drops no write. The stall leaves 2.1 s of work, which the spare 30% drain in 7 s. New writes wait behind it, because the client moves it to the node as fast as writes succeed: a success earns a token, however long it took.
After a pause of the client at 21,000 increments a second of one key, a trace showed 82,000 attempts in flight, the oldest for 2.3 s, and almost none waiting in the client. No write was refused, and the latency was normal 9 s later.
At 6,300 transactions a second of many keys, it was normal after 6 s, also without a refusal.

**Not fixed.** These designs were rejected without being built:

| Design | Reason |
|---|---|
| Keep the backlog in the client, and send new writes first | The oldest would wait 3 + 7 s, which is their timeout. Late successes would become failures |
| No new token for a success that took over 1.5 s | The signal is a round trip late, so the delay still reaches 2 to 3 s. It would also slow the first round after an outage |
| No new token above twice the lowest latency | The ranges behind one link have leaders at different distances |

**Test.** `TestSlowSuccessAddsNoAttemptToBacklogOfNode` is expected to fail. It shows how the backlog reaches the node, not the time that it takes to drain.
