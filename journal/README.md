# Design decisions

Each entry has a problem, the options that were tried with their measurements, and the reason for the choice. Entries describe the code
as it was when they were written; [docs/](../docs) describes it as it is. [bugs/](bugs) has the cause and the attempted fixes of each bug.

## Protocol

- [Choice of protocol](choice-of-protocol.md)
- [Scheduled visibility](scheduled-visibility.md)
- [The visibility grid and the check p99](visibility-grid.md)
- [A coarse grid for hot keys (not adopted)](coarse-grid.md)
- [The speed targets on one machine](speed-targets.md)
- [The hot grid: fewer steps for keys that are read and written often](hot-grid.md)
- [Fast freezes](fast-freezes.md)
- [The order of resubmitted writes](write-sequences.md)
- [Renewals that reach the leader late](late-renewals.md)
- [Leader sites](leader-sites.md)
- [Placement advice](placement-advice.md)
- [Postponed visibility](postponed-visibility.md)
- [Who evaluates the release rule](release-by-every-voter.md)
- [The time of a failover](failover.md)
- [Paths that carry only some traffic](partial-paths.md)
- [Input to Raft](raft-input.md)
- [Mass expiry](mass-expiry.md)
- [Renewals are evaluated at their arrival](renewal-arrival.md)

## Clocks

- [Measured clock sources](clock.md)
- [A second witness for the wall clock](clock-witness.md)
- [Steps, disputes and paused machines](clock-faults.md)
- [Clocks outside a paused guest](machine-pauses.md)

## Overload and slow machines

- [One admission queue that starts open](admission-queue.md)
- [Each kind of request at its limit](request-matrix.md)
- [Excluding a holder that cannot keep up](exclusion.md)
- [Leases while most voters are saturated](saturated-voters.md)
- [Admission on machines with steal](stolen-cpu.md)
- [Stalls that the policy amplified](stall-amplification.md)
- [Admission by transit delay](admission.md)
- [Overload](overload.md)
- [A write costs the same at any backlog](range-backlog.md)
- [Deletion that keeps pace with creation](deletion-rate.md)
- [Budgets for retries and dials](retry-budget.md)
- [A slow machine must delay no other site](slow-machines.md)
- [One client's traffic hurts only itself](client-isolation.md)
- [Running out of capacity](capacity.md)
- [Memory for peers](peer-memory.md)
- [Voters with full disks](full-disks.md)
- [One diagnosis](health.md)
- [The dashboard's history](dashboard-history.md)

## Clients

- [The Go client](go-client.md)
- [Hiding a slow node from its own site](proxy.md)
- [One deadline for each write](write-deadline.md)
- [Resent and abandoned writes](request-identity.md)
- [Deduplication records](deduplication-records.md)
- [A debit happens once](once.md)
- [SCAN, cluster clients and WATCH](scan.md)
- [Clients with old slot maps: complete scans, and why no server can order their unawaited writes](slot-map-assumptions.md)
- [The proxy on package routing](proxy-routing.md)
- [The proxy on event loops](proxy-event-loops.md)
- [Hashes](hashes.md)
- [Scripts: where they run, and how they are paced](scripts.md)
- [The Lua interpreter](lua-interpreter.md)

## Recovery and membership

- [Recovery that trusts no single disk](recovery.md)
- [R6 as one state machine](restart.md)
- [Four logs of five, and restores that no node can detect](log-quorum.md)
- [Staging the snapshot that starts an epoch](staged-snapshots.md)
- [Forced recovery in two phases](forced-recovery.md)
- [Site lease](site-lease.md), and [its withdrawal](site-lease-withdrawal.md)
- [One check before each membership step](step-check.md)
- [Disagreeing voters](disagreeing-voters.md)
- [The identity of data](data-identity.md)
- [Membership changes](membership.md)
- [Standby sites](standbys.md)
- [Regional keyspaces: ranges, engines and creation](keyspaces.md)
- [Regional keyspaces: commands, clients and tools](keyspace-clients.md)
- [Residency under old configurations](confirmed-configuration.md)

## Users, settings and versions

- [Credentials as files, with roles and polling reload](security.md)
- [Revocation of certificates](certificate-revocation.md)
- [Replicated users and settings](replicated-settings.md)
- [Which nodes confirm the users](user-confirmation-quorums.md)
- [One format change for recovery, rolling upgrades, backup and settings](format-plan.md)
- [The minimum version](minimum-version.md)
- [Packages, and a playbook that upgrades one node at a time](packaging.md)

## Storage and data tools

- [Storage engine](storage-engine.md)
- [The store at the peak load](storage-at-peak.md)
- [The store with 150 million keys](store-at-full-size.md)
- [Compression with trained dictionaries](compression.md)
- [An encoder of zstd blocks, and a cache of plain values](block-encoder.md)
- [An applied write at a non-voter, and the reads beside it](applied-write.md)
- [Copying all ranges to an empty node](large-copies.md)
- [The rates of SCAN, copies and loads](bulk-rates.md)
- [The change stream](change-stream.md)
- [Backup, restore and import](backup.md)
- [Encrypted backups](encrypted-backups.md)
- [Ambiguous CSV](csv-import.md)

## Network

- [Transport: CPU per message](transport.md)
- [The cost of a message in a large cluster](message-cost.md)
- [Relays](relays.md)
- [Datagram windows, pauses and fairness](datagram-windows.md)
- [Removed nodes, half-open connections, duplicates and DNS](connection-failures.md)

## Speed and measurements

- [The read path](read-path.md)
- [Reads while the disk stalls](stalled-disk-reads.md)
- [Event loops for clients](event-loops.md)
- [The tail of reads that wait for no write](read-tail.md)
- [CPU cost of the engine](engine-cost.md)
- [Several engines in a node](shards.md)
- [A write at its leader and the other voters](voter-cost.md)
- [Packed log entries, and what a write still costs](packed-log.md)
- [Where the check and the write stand against their limits](speed-limits.md)
- [The load generator](load-generator.md)
- [What the Go client and the generator cost, and how they catch up](client-cost.md)
- [Emulated packets in flight](emulated-packets-in-flight.md)
- [The peak](peak.md)
- [300 million keys on separate machines](all-the-data.md)
- [The peak at 40 sites](all-the-sites.md)
- [A thousand nodes](thousand-nodes.md)
- [Where the time goes at the peak](time-at-the-peak.md)
- [Figures of earlier versions](superseded-figures.md)
- [Faults at 40 sites](faults-at-all-sites.md)
- [Runs on separate machines](multi-machine.md)
- [Runs on one machine against the earlier versions](one-machine-runs.md)
- [Runs up to 5fa2a26](earlier-runs.md)
- [What the bug fixes cost together](cost-of-fixes.md)
- [The last check of cluster version 10](last-check.md)

## Testing and code structure

- [Deterministic simulator](simulator.md)
- [Fault testing with real processes](fault-testing.md)
- [Disk faults and membership changes in the fault suite](disk-faults.md)
- [Independent checks of the promises](promise-check.md)
- [State of the known issues](known-issues.md)
- [Open leads](open-leads.md)
- [Source layout](source-layout.md)
