# A node took a reversed change of holders for no change

**Found by** a model, by reading. It was not reproduced on real processes.

**Symptom.** A cluster client with a slot map from between a change of its site's holders and the reversal could miss keys in a scan.
That needs a map which names a node for ranges that the node never learns of. A change refuses to give ranges to a node that is down, so the node must pause between that check and the new configuration.

**Cause.** A node decided whether it [knows every map](../slot-map-assumptions.md) by comparing its site's present holders with the initial ones.

**Fix.** A node that adopts other holders, or skips a version of the configuration, lists the whole site from then on, as one that was stopped during a change already did.

**Test.** The cases `reversed change` and `skipped version` of `TestSlotMapHistoryIsCompleteOnlyAfterAnUnbrokenChainOfStops`.

**Cost.** Cluster scans also have duplicates from a node that skipped a version which concerned only other sites.

**Limit.** By reading, a scan that starts between the node's resume and its adoption of the configuration still uses the old history.
