# Backups hung on their storage

**Found by** independent testers (models) of backups and of the tools.

**Symptom.** A run that was paused within a commit made the next one hang and ignore SIGTERM. A stalled S3 listing hung a backup too.

**Cause.** A blocking `flock`, and no timeout on listings and deletions.

**Fix.** The lock is polled, obeys signals, and fails after 30 s with the cause. It cannot be taken away, because the paused process would overwrite the manifest when it resumes. All S3 requests have the timeout.

**Tests.** `TestUpdateDoesNotWaitForeverForTheLock`, `TestStalledListingAndDeletionTimeOut`.

**Cost.** None.
