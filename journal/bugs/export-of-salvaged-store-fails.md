# Exports failed repeatedly at a salvaged node

**Found by** an independent tester (a model) of storage.

**Symptom.** With 4 MiB of a store zeroed, up to 9 consecutive exports were incomplete, without any write.

**Cause.** A salvaged store keeps only 256 repaired records in memory. The scrub ran ahead of the cursor, which had only their former locations.

**Fix.** Each open cursor keeps the index entries of the records that are repaired meanwhile, and reads those at their new locations.

**Test.** `TestSalvagedStoreHasNoRepairLimit`.

**Cost.** An open cursor keeps one index entry for each record that is repaired meanwhile. Not measured.
