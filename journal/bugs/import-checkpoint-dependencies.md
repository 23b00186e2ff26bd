# Import resumed although its source or target had changed

**Found by** independent testers (models) of the backup tools, at 15a9483. Each case exited with status 0, with keys stale or missing.
The shared cause: the checkpoint did not name everything that it depended on.

| What had changed | The checkpoint had | It now also has |
|---|---|---|
| Rows of a partly loaded batch | The hash of the finished batches | The hash of each started batch, synced before its first write |
| Keys of a Valkey source | The servers' run IDs | Each primary's change counter, with the time and count of its saves |
| Slots that moved away and back, also within one run | The slots' owners | Each primary's configuration epoch and `MIGRATE` statistics |
| The target, by `recover --accept-data-loss` | The cluster ID | A cursor that follows the counted writes, which a resumed run checks against each range's lineage |
| The same, while the import ran (found by a tester of this fix) | | Each later cursor must have the epochs of the run's first, also without a checkpoint |

`master_repl_offset` would survive a save, but it stands still without a replica and advances with a replica's pings.

**Tests:** `TestCheckpointRefusesChangeOfPartlyLoadedBatch`, `TestCheckpointCoversOnlyWritesOfVerifiedHistory`, and on real processes
`TestImportFailsAfterLossOfItsWrites` and `TestImportCheckpointIsRefusedAfterChangeOfSource`.

**Cost:** with `--checkpoint-file`, one synced file replacement for each 1,000 records and one cursor request a second; one `INFO` for each `SCAN`. Every import takes two cursors, and warns if it gets none, as without access to the admin ports. Speed was not measured.
A checkpoint is refused after a mere RDB save of the source, if the source has no change counter, or if 15a9483 wrote it. Before cluster version 7 there are no cursors,
so a repeated import starts from the beginning.
