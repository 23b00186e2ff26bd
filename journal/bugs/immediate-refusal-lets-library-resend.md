# A library repeated a debit after the refusal of a large or keyless read

**Found by** an independent tester (a model) of the clients.

**Symptom.** A default go-redis client sent the pipeline `GET` of 1 MB, `INCRBY spent 70`, and `spent` became 280. The node was short of memory for replies. `DBSIZE` and `SCAN` did the same while a regional keyspace was down.

**Cause.** Only the errors of commands with keys passed the guard that adds `_PIPELINED`. A discarded reply and the refusal of a keyless command went straight to the output. The proxy likewise ignored a keyless command before a write.

**Fix.** A node examines the immediate reply of every command of a library, whichever code produced it. The proxy records every request.

**Tests.** `TestEveryImmediateRefusalBeforeAWriteForbidsAResend` and `TestRefusalOfKeylessCommandBeforeAWriteForbidsAResend`.

**Cost.** One comparison for each reply.
