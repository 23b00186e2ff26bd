# A voter waited for a snapshot that no node would send

**Found by** the simulator, in 1 of 10,000 new seeds (1000366 at `b7ed943`).

**Symptom.** After the faults had ended, a voter with a restored disk had every entry of a range, but stayed recovering and was not ready for 40 s, the end of the run.

**Cause.** Its feed source had announced a snapshot and then failed. The backup source, which still had the entries, took over without a new request, and only a request reset `isSnapshotPending`.
Rule R6 waits while that flag is set. Its timeout runs only while the log is behind.

**Fix.** The promotion of the backup source resets the flag, as every other change of source does.

**Test.** `TestVoterRecoversAfterBackupSourceReplacesSnapshotSource` sets up that state in the engine. The seed passes at `b7ed943` with the fix. It was not repeated on real processes.

**Cost.** None.
