# Replicated users and settings

## Problem

Each node obeyed its own `users.toml` and `cluster.toml`. A removed user still logged in at a node whose file was missed, one voter with another `[visibility]`
raised read p99 to 74 ms everywhere, and `lease_period` needed a full stop. New stored forms also took two releases, because no node knew that all others could read them.

## Where the settings live

| Option | Result |
|---|---|
| A reserved key that nodes read | Not built. Only one node of a site holds its range, and a node that restarts without a quorum could not authenticate anyone |
| A field of the membership configuration, with `cluster_version` in `cluster.toml` | Built first (`88537b1`). A file written by hand gave a new cluster no version. Tools read and write whole configurations, so password hashes would have reached `cluster.toml` and the `monitor` role, and each change of a user would have outdated the file that a change of addresses needs |
| A separate document with its own timestamp | Chosen. A compare-and-set of the membership record orders changes, the lease streams spread them, and each node stores them |

A holder sends its timestamp once per stream and change, so renewals are no larger. The node applies a change, not the tool, which gives the audit record
the command, and lets a repeated request be recognized by its ID.

The first change takes the most common `users.toml` of the nodes. Refusing while the files differ was rejected: that is the moment at which a user must be removed.

`upgrade finish` first marks every data directory, and only then raises the version. In one step, a node could store a new form, crash before it stored the version, and be downgraded.

## The lease period

| Option | Why not |
|---|---|
| Every node uses the new period at once | The mutation `r11-unconfirmed-period-used`: a voter grants long leases, forgets the change in a crash, and `recover` waits too briefly. The simulator shows a stale read |
| Wait by the current period | `r11-waits-by-current-period`: after a decrease, a holder that is cut off still has its long lease. A stale read again |
| Always wait by the largest allowed period | Every rebooted voter would wait 30 s instead of 1 s |
| Limit leases and candidacies to the period at creation | A higher period would not help the distant site that it is raised for |

Rule R11 waits by the longest period that the cluster has had. Its cost is that this never falls. Lowering it needs proof that no roster and no restorable disk
has a longer duration, and was not built.

A recovering voter first kept its round open after it had learned the new period, although no answer of that round could count. It now starts the round again.

The simulator's check of change times assumed one period for the whole run, and failed 7 of the first 4,000 seeds. It now uses the run's shortest period.

## A node that starts

A node that had missed a removal accepted the user's command at its start, and ran it after it had adopted the new users. A check at the reply would come too late for a write.
Commands on keys now wait, before their permission check, for one linearizable read of the membership record.
