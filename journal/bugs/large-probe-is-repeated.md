# A large entry delayed serving after a reboot on slow links

**Found by** an independent tester (a model) of stress, as a lead.

**Symptom.** After a reboot of three voters during writes of 15 MiB at 100 Mbit/s, serving took 9 to 45 s (6 runs).

**Cause.** Heartbeats queued behind the append and were answered together, and Raft sent the entry again for each response: 12 times in one trace.
The term's first append also shared a message with the entry, so the followers heard of no leader and campaigned.

**Fix.** A leader takes one response after each heartbeat. Records before a large append leave in their own message.
With the first change, serving took 3 to 17 s, and with both 7 to 10 s (6 runs each, on a busy machine). Votes can still queue behind one copy.

**Tests.** `TestBurstOfHeartbeatResponsesResendsAProbeOnce`, `TestLargeAppendDelaysNoEarlierRecord`.

**Cost.** One more message before a large append. Not measured.
