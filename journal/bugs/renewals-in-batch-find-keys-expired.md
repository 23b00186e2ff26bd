# Half of a pipeline of timely renewals found their keys expired

**Found by** an independent test of ef148fdb.

**Symptom.** On an idle cluster, one connection pipelined 4,000 `PEXPIRE`s 1.39 s before the deadline, and 1,902 to 2,453 replied 0. The same commands on 80 connections all succeeded.
Renewals in the Go client's `RunPipeline` also found their keys expired after an election, if two had the same hash tag.

**Cause.** The pipeline was taken for a batch. The rules that protect renewals skipped that inferred priority as well as bulk mode, and its rate starts low.
The Go client sends the commands of a slot as one transaction, and a write of several keys is not evaluated as of its arrival.

**Fix.** Only bulk mode gives up the protection. A renewal in a batch whose key expires soon gets the ordinary priority. All 4,000 then found their keys, in one run.
One that still waits too long, also in its connection, [is refused](../late-renewals.md). The Go client marks its transaction with `PIPELINE`, and the leader then treats its commands as separate renewals.

**Tests.** The scenarios `renewal-in-batch-passes-window`, `seal-waits-for-renewal-in-own-batch`, `*renewal-of-*-key-is-refused` and `pipeline-of-renewals-survives-slow-election`, and `TestArrivalOfAWritePrecedesItsWaitInTheConnection`.

**Cost.** One local read for each conditional write of a batch that waits. Before cluster version 10, `RunPipeline` still has the bug.
