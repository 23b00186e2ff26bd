# A postponement shortened a relative TTL

**Found by** independent testers (models) of the core, the clients and the request histories.

**Symptom.** While one non-voter was paused, a key with `PX 1000` had its deadline 573 to 735 ms after the last read that missed it.

**Cause.** The deadline counts from `visible_at`, and reads skipped the postponed entry after that time.

**Fix.** An entry and its intent say if they set a relative deadline, other than that of an id-key. Reads do not skip such an entry. The same script now measures 1,002 to 1,004 ms.

**What remains.** A site that has not received the intent cannot wait for it. It has the same state in an execution without the write, where it must answer locally. So reads miss an unscheduled write for a one-way delay
after the time from which its TTL counts (39 ms in the simulator), and a scheduled one if its leader is delayed beyond the lead. The entry holds a final deadline, so only a second entry could move it. The TTL never counts from before the command's start.

**Tests.** The scenario `postponed-write-keeps-its-ttl`. `TestTimeToLiveOfUnscheduledWrite` is expected to fail.

**Cost.** While a holder's failure delays such a write, reads of its keys wait for it; not measured. At most one byte in the entry and one in the intent.
