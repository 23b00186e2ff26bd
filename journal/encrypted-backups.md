# Encrypted backups

**Problem.** A backup has every card's data, and leaves the cluster's machines for a bucket that other people administer. Encryption by the bucket protects against a stolen disk,
but not against whoever may read the bucket. And the host of `backup create --follow` runs all the time, so a secret on it would open every past time.

**Decision.** Each data file is one age file, compressed first. The catalog stays plain, because it has no key or value.

| Option | Verdict |
|---|---|
| Encrypt every object, in a wrapper of the object store | Rejected. `create` reads the manifest at each commit, and the pages when it resumes, so its host would need the private key |
| One symmetric key for each backup, wrapped by age | Rejected. A resumed run needs that key, and `age -d` could not open a file |
| **An age file for each data file** | Chosen. The header costs about 200 bytes with X25519, and 1.6 KB for each post-quantum recipient, once a second for a follower |
| Take the recipients from the manifest, so that only the first run needs the flag | Rejected. Whoever can write to the bucket could add a recipient, and `prune` would encrypt every key to it. The manifest has only fingerprints, to refuse a mismatch |
| Let a later run add encryption, or change the recipients | Rejected. A backup would be called encrypted while its base is plain, or a restore would find out at its last file that it needs another key |
| Post-quantum recipients only, as the library advises | Rejected. The `age-keygen` of Debian 12 cannot make them. Both kinds work |

The manifest already had each file's size and SHA-256, which refuse a truncated or swapped file before age sees it. Format version 4 stops earlier releases, which would ignore the new field and append plain files.
A flag with an empty value, as from an unset variable, fails: as a plain string it would have selected an unencrypted backup.

## Temporary files

`verify`, `prune` and `restore` group every key in a temporary file, and `import` copies piped CSV to one. The files had no name, but their blocks stayed on the disk.
They now use AES-CTR with a random key for each file. That mode allows the reads and writes at any offset that the key set needs, and no offset is written twice.
It is always on, so there is one code path.

## Cost

145,000 random values of 2 KB (303 MB) on tmpfs, an X25519 key, and three CPUs shared with the node. Three alternating runs of `time leasekv backup ...`, in seconds:

| | Plain | Encrypted |
|---|---|---|
| `create`, elapsed | 2.96, 2.98, 2.97 | 3.08, 2.87, 3.07 |
| `create`, CPU | 1.37, 1.39, 1.41 | 1.68, 1.58, 1.71 |
| `verify`, CPU | 0.85, 0.75, 0.83 | 1.04, 1.08, 1.08 |

That is under 1 CPU second for each GB, in each direction, and 0.06% more bytes. Both columns include the encrypted temporary file, whose cost was not measured by itself.

## When a deleted value has left the disks

Comparing the security page with the code found two claims that were too strong. The history deletes a file 24 hours after its last write, not its first, and a quiet node appends to one file for long.
And `prune` keeps a segment of changes whole if one of them follows the cutoff. The page now says both.
