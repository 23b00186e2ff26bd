# `backup create` succeeded although a data file was missing

**Found by** an independent tester (a model) of the tools. `15a9483` has it too.

**Symptom.** After the oldest `*.data` file was deleted, as by a bucket's expiry rule, `backup create` exited with status 0 and listed restorable times. `restore` and `verify` refused the backup. `prune` listed such times too.

**Cause.** The listing was compared with the catalog only to find unreferenced files.

**Fix.** `create` compares them at its start, at its end and each hour of `--follow`, and `prune` at its start. An unlisted file counts as missing only if a read fails and a later catalog still has it, so neither a stale listing nor a concurrent `prune` fails a run.
Copying every key again would not repair the backup: in format version 1 a time needs all earlier files.

**Tests.** `TestCreateAndPruneRefuseMissingDataFile`, `TestFollowerNoticesMissingDataFile`, `TestUnlistedOrPrunedFileIsNotMissing`.

**Cost.** One more listing for each run, and one each hour; not measured. A damaged location gets no further changes until the file is back.

A tester of the fix noted that a stalled listing could delay the stop of `--follow` by minutes. The last check now ends 25 s after the signal, with a warning (`TestStalledListingDoesNotDelayStopOfFollower`).

## A copy during `--follow`

On real processes, a copy that took `manifest` last lacked a file, and `restore` and `verify` refused it with status 1. One that took `manifest` first was intact, so the manual now gives that order.
No such copy restores wrongly: `TestCopyWithoutOneFileRestoresExactlyOrIsRefused` tries each file and each time, and needed no fix.
