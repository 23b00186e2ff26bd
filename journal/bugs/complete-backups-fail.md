# Complete backups exited with status 1

**Found by** an independent tester (a model) of the tools.

**Symptom.** A `--follow` that started beside `prune` reported damage. One that was stopped while two sites were silent failed although it was complete.

**Cause.** The prune deleted pages between the reads of the manifest and of the pages. The stop allowed 5 s, while each silent node takes 3 s, and it routed by the configuration of the run's start.

**Fix.** The catalog is read again if its pages have changed. The stop allows 25 s, and uses the latest configuration.

**Tests.** `TestCreateStartsWhilePruneReplacesThePages`, `TestFollowerStopsCleanlyBesideSilentNodes`.

**Cost.** With an unreachable cluster, `--follow` takes 25 s to exit.
