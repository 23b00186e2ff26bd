# A bulk load of one key got `TRYAGAIN` instead of `OOM`

**Found by** the author (a model) of [the batches of bulk mode](../bulk-rates.md#import-and-restore).

**Symptom.** While the nodes answered `OOM`, the writes of a repeated key that remained after 15 s got `TRYAGAIN`.

**Cause.** Those writes share one transaction. After its rejection it was halved, and each half ran alone on its keys, so *n* writes took 2*n* write latencies.

**Fix.** A rejected transaction is split into its commands, which are submitted at once and in order, like an ordinary pipeline. Its reads become logged reads. The special case for shared keys is gone.

**Test.** `TestBulkWritesOfRepeatedKeyAllGetOutOfMemory`.

**Cost.** A transaction that only exceeds the reply limit becomes one entry for each command, instead of two entries.
