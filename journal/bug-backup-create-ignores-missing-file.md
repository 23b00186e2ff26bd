# `backup create` succeeds although a data file is missing (open)

- **Found by** an independent tester (a model) of the tools, at `6c9afc7`. `15a9483` has it too.
- **Symptom:** after the oldest `*.data` file is deleted, as by a bucket's expiry rule, `backup create` exits with status 0 and lists restorable times. `restore` and `verify` refuse the backup.
- **Cause:** `takeOverBackup` compares the listing with the catalog only to find unreferenced files.
- **Suggested fix, not attempted:** fail, or copy every key again, if a referenced file is missing. List after reading the catalog, because `prune` can run concurrently.
- **Test:** `TestCreateRefusesOrRepairsMissingDataFile`, an expected failure.
