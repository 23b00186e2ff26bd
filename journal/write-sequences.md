# The order of resubmitted writes

**Problem.** The docs promise that no write overtakes an earlier one of its connection and slot. That order was a side effect of priorities: each queue was first in, first out for one priority,
and three places took care that a connection's priority did not rise. An independent test of ef148fdb found [two ways](bugs/pipelined-writes-reordered.md) around them.

## In the origin's window

| Option | Result |
|---|---|
| Give the later forwards of a slot a lowered priority too | Not built. It is a fourth such place |
| Start a write only after the waiting ones of its connection and slot, which inherit its turn | Chosen. Urgent writes and renewals already did that, each with its own loop. Now every start does |

A write that is alone on its connection follows nothing. The first version derived that from the priority, which a large write loses. `TestForwardedWritesKeepPriorityAndBackpressure` failed:
one large ordinary forward started all 400 bulk forwards of its slot. The property is now a field of its own.

The forwards of one node count as one connection. At first an ordinary forward therefore also started the waiting bulk forwards of its slot, whoever had sent them, which looked harmless.
The simulator's loads, which share one connection too, showed otherwise: a bulk load raised the p50 of ordinary writes from 510 to 794 ms (`TestBulkLoadDelaysNoOtherWrite`).
Now the sender flags the forwards that must follow lower priorities: those behind an uncertain write of their key, or behind a waiting bulk forward of their own connection.

## After a refusal

The server resubmits a refused bulk write. If a later write of its slot has succeeded, it must either reorder them or return an error, and bulk mode promises neither.

| Option | Result |
|---|---|
| Return the error | Safe, but `redis-cli --pipe` would report errors in every overload of a load with hash tags |
| One transaction of each slot in progress | Safe and without errors. By calculation, one hash tag is then limited to 1,024 commands or 256 KiB for each write latency, and to one `MULTI`. Used only before cluster version 10 |
| The leader appends a write only if its predecessor is in the log | Not built. It needs an index of the log by request, across elections, and the same again for forwards |
| Whoever refuses a write also refuses the later ones of its sequence | Chosen, on top of the first option |

The last option needs no proof. The connection alone keeps the order: it waits until all started writes of the slot are answered, and repeats only those that no later one has overtaken.
The refusal of successors only makes the error rare. So a node keeps its refusals in memory for some seconds.

The first version missed two refusals. 32 connections in bulk mode overloaded four nodes on four shared CPUs, and 99 of 32,000 writes got errors, against none at ef148fdb, which reordered 42 hash tags instead.
By reading, a leader dropped an accepted proposal that had waited too long, and ignored its further copies. An origin that had resent it learned of that from a later write's entry, or never if its connection waited for the sequence to end.
The leader now also appends a refusal. And a new leader knew nothing of its predecessor's refusals, so the origin now reports them in the copies that it resends.
Before these changes, 2 of 5 such loads had errors. With a logged refusal only for proposals that had timed out, 1 of 6 had. With one for every refused proposal of a sequence, 1 of 14 had, for a single write. Its cause was not traced.

`OOM` does not interrupt a sequence, or a full cluster would answer one batch of a hash tag for each write latency. A batch that gets `OOM` while a later one of its slot succeeds is therefore not split, and all its commands get `OOM`.

A rejected transaction was split by shared keys, which also reordered its commands. It is now split into [single commands](bugs/bulk-repeated-key-hides-oom.md).

**Cost.** About 15 bytes in the proposal of a bulk write, and a map lookup at each hop. A refusal of a bulk write that has waited at the leader is also a log entry.
In four alternating runs on a busy machine, the load above took 10.8 to 18.1 s, against 9.8 to 16.7 s at ef148fdb, which reordered 4 to 110 hash tags.
Then 30,000 writes of 2 KB to one hash tag took 2.8 to 5.7 s, against 7.3 to 9.1 s. Other runs of that load took up to 12.7 s, so the noise exceeds the difference.
