# Pipelined writes took effect in the reverse order

**Found by** an independent test of ef148fdb.

**Symptom.** At a forwarding node, `HSET card state active` and then `HSET card state frozen` both succeeded on one connection, and 21 to 105 of about 1,170 cards ended active.
In an overload, a `SET` also took effect after a later one of its connection and slot, in 31 to 64 slots of a run.

**Cause.** A forward borrowed the bulk priority of an uncertain write of its key. That record expired, and the connection's next write passed the first in the holder's queue.
And the server resubmitted a refused write unless a later write of its *key* had started. By reading, the split of a rejected transaction reordered its commands too.

**Fix.** The origin's window starts the writes of a connection and slot in order, whatever their classes, and a forward keeps its class. A refused write is repeated only if no later write of its slot has taken effect,
and those are refused with it. [The design](../write-sequences.md) has the options. Both cases then had no reordered write, in one run each.

**Tests.** The scenarios `write-follows-bulk-write-of-its-connection`, `forward-follows-bulk-forward` and `*-refuses-rest-of-*sequence`, with mutations, and `write_sequence_test.go` in `resp`.

**Cost.** Before cluster version 10, bulk mode has one transaction of each slot in progress, and a forwarded write gets `TRYAGAIN` while an uncertain bulk write of its key can still take effect.
