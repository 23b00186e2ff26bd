# Open: a change's time can precede its command

**Found by** the developers (models), and documented as a limit.

**Symptom.** With a clock bound of 400 ms, a change's `time` was 401 ms before its command began.

**Cause.** A sole node, and a leader whose interval is wider than a quarter of `lease_period`, stamp an entry with `earliest` instead of waiting for `latest`.

**The attempt.** Every leader with a bounded interval stamped `latest` and waited. The time was then right. But with one of three voters down and another's clock 4.5 s slow, a write that had taken 103 ms ended as `UNCERTAIN` after 3.8 s.
The leader cannot tell which of the two clocks is right, and no time lies within the command in both executions unless it lasts 4.5 s. The change was undone, because it stops all writes under faults that the cluster must survive.
A sole node would wait twice its clock bound for each write.

**Tests.** `TestChangeTimeAtLeaderWithWideInterval` is expected to fail.

**Cost.** None.
