# A standby with a wrong clock became a voter

**Found by** an independent test of `ef148fdb`.

**Symptom.** One of three voters and a standby were an hour fast, and both reported it. Another voter crashed, and that standby took its role. All 50 keys with a TTL of 30 minutes were gone after 16 s.

**Cause.** The supervisor checked readiness, disk and capacity, but not the clock. The commands checked none of them.

**Fix.** [One function](../step-check.md) precedes every step, and refuses a new voter whose clock may be wrong.

**Tests.** `TestStandbyWithAWrongClockIsNotPromoted`, `TestOperatorsChangeGivesNoVoteToAWrongClock`, the scenarios `standby-with-a-wrong-clock-*` and `standby-does-not-decide-*`, and the mutation `r7-undisputed-clock-becomes-voter`.

**Cost.** A move or a command waits until the clocks are corrected. The status has one more field.
