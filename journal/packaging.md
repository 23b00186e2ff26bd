# Packages, and a playbook that upgrades one node at a time

## Problem

The manual's installation took five `ssh` or `rsync` commands for each node, so 700 for 140 nodes. A rolling upgrade was three manual steps for each node,
of which the first was to read `leasekv status` and judge it. Neither the systemd unit nor the `Containerfile` had a test, and the image had never been built.

## Artifacts

`scripts/package.sh` builds the binary once, and wraps it with `dpkg-deb` and `umoci`. Both are Debian packages, need no daemon, and stay out of `go.mod`.
With a warm Go cache it takes 6 s on three CPUs. Two builds of one tree gave the same checksums. The package is 27 MB, and so is the image.

| Choice | Reason |
|---|---|
| No `Containerfile` | It needs an engine and a base image from a registry, so no test could build it. The image is one file and three directories |
| The package never restarts the node, unlike most Debian packages | An unattended upgrade would restart all voters at once |
| A purge keeps the data | It may be the last copy |
| The version is the commit's time and hash | Releases have no numbers, and dpkg needs an order |
| One node for each host | The unit and `/var/lib/leasekv` of existing installations assume it. A template unit would have moved every data directory |

`lintian` objects to the static, unstripped binary, the direct `systemctl` calls, the placeholder maintainer, and the absence of a changelog, a copyright file and a manual page. The package is not meant for Debian's archive.

## Where the gate is

| Option | Result |
|---|---|
| `/readyz` of the restarted node | Rejected: it says nothing of a node that has failed elsewhere meanwhile |
| Jinja expressions over `status --json` | Rejected, unmeasured. The report has every pair of nodes, so about 20,000 peer records at 140 nodes, for each poll. The rule would have no unit test, and containers could not use it |
| `leasekv wait` | Chosen. The playbook only orders the steps |

The gate ignores the state of the node that is about to stop. Otherwise a node that a bad release has broken could never get the next one.

The package is copied to all hosts at once, but installed only just before a node's restart. Installing it everywhere first is quicker, but then a crash anywhere starts the new release, even after the playbook has stopped because that release is bad.

Restarting one node of several sites at once would shorten the upgrade. It was not built, because the [guarantee](../docs/guarantees.md#promises) for restarts covers one node at a time.
Five nodes took 26 to 38 s on three shared CPUs, most of it in Ansible. That extrapolates to under 20 minutes for 140 nodes, plus the time for each to load its index and catch up.

`upgrade finish` needs its own variable, because it cannot be undone and the proxies must be upgraded before it.

## Guards

Each comes from a way in which a repeated run could stop a healthy cluster.

- A second `init` for the same hosts has another CA, and running nodes reload their certificates. The playbook compares the host's `deployment_id` and node name first.
- A unit in `/etc/systemd/system` hides the package's. If the operator has changed its `--data-dir`, replacing it starts an empty node. Only a unit with the checksum of a released one is replaced.
- A stopped node may be in the middle of a restore. `install.yml` also distributes certificates, so it starts only nodes without data.
- An invalid `cluster.toml` would stop each node at its next restart, so the command loads it before any copy.
- Ansible treats a failed inventory script as a warning, and then succeeds with no hosts. The first play fails instead.

The first version failed in these ways:

| Case | Result | Now |
|---|---|---|
| The host's `cluster.toml` is UTF-16 | `grep` found no `deployment_id`, so a second `init` replaced the credentials of a running node | The file is reduced to ASCII first |
| One host fails or is unreachable | `any_errors_fatal` kept a revocation from all others | Only that host fails |
| `cert revoke` of a member | `ca.crl` arrived before the new certificate, and the voter had no peers for about 3 s | The certificate is copied first |
| A drop-in names `/usr/local/bin/leasekv` | The upgrade renames that file, so the node could not have started | Refused before any restart |
| `dpkg` is interrupted on a new host | The binary exists, so the next run skipped the package, whose user may be missing | A host without `node.env` gets the package again |
| `upgrade.yml` is interrupted after the last restart | The next run checked no node's health | It ends with `leasekv wait` |

## Test

A stub for `systemctl` would have left the unit, its sandbox and the maintainer scripts untested. `systemd-nspawn` boots the real systemd from an overlay of the machine's own root directory, so the test downloads no image.

`TestPackagedRelease` installs `b1d367f` as its manual said, on three voter sites and a site with two copies, and upgrades it while the Go client reads and increments counters at every site. There is no WAN delay.

| CPUs | Whole test | Checks; failed; the slowest | Increments; failed; the slowest |
|---|---|---|---|
| Three, two runs | 66 s | 30,339 and 30,088; none; 20 and 24 ms | 3,138 and 3,107; none; 64 and 60 ms |
| Three, shared with six busy loops, and with one more playbook run | 195 s | 79,173; none; 33 ms | 8,940; none; 55 ms |

Without the gate before the restart, the test fails: a second node restarts while the first is down. One run with `sshd` in the hosts and an unprivileged user with `sudo` also installed and upgraded them,
with no failed check. It took 123 s, so the committed test uses `nsenter`.

Two guesses were wrong. The first test expected the package's `sysctl` values in the hosts, whose `/proc/sys` is read-only; it now checks that systemd finds the file.
The first version also changed the repository's unit to `/usr/bin/leasekv`, which would have broken hosts that follow the earlier manual and copy the new unit. The script now changes the path in the package only.
