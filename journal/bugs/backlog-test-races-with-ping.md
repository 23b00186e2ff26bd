# A transport test failed when a ping was due

**Found by** the race detector's step of `.ci/run`, on a machine with a load average of 150.

**Symptom.** `TestSendLeavesManyDatagramsToWriter` counted 15 sent datagrams instead of 7, once.

**Cause.** The test was wrong. It began while a segment was unacknowledged. If that segment became overdue, the link pinged on TCP, and by design a writer that may block on the socket gets no backlog. With a pause of 400 ms inserted under the peer's mutex, 20 of 20 runs failed with the same count.

**Fix.** The test waits until the stream is drained and the writer is idle. With the pause, 20 of 20 runs pass. Without the size condition of `hasLargeBacklog`, 20 of 20 fail.

**Cost.** None: the product is unchanged.
