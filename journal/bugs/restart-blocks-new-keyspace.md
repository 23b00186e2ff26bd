# A restart during `keyspace create` blocked the keyspace

**Found by** an independent test of `ef148fdb`.

**Symptom.** Two of a new keyspace's three voters were restarted with their disks in the command's last step. The keyspace stayed blocked with "acknowledged writes may be missing",
and so did every membership command, until `recover --accept-data-loss`.

**Cause.** Only the processes that the configuration named could create the initial logs. Their successors had no log, which R6 cannot tell from a lost one.

**Fix.** Under a reservation, a node records its process IDs in the data directory, and discards them when it finds its log empty, rolled back or copied. A successor of a founder that has no stored log
enters R6 with the initial log as an unproven one, exactly as if the founder had stored it before a reboot. It stores nothing before R6 has chosen the highest log.

| Rejected | Why |
|---|---|
| Name new founders while no range has had a leader | The restarted voters may have led it and lost their disks. Only their disks can tell |
| Keep the prefix reserved until the logs exist, and recover by force | It needs a fourth configuration and a new format, and a forced recovery inside `keyspace create` |
| Take any intact disk without a log as new | An emptied disk is intact at its second start |
| Record the IDs at every start | An undeclared snapshot from any time before the creation would count. Now only one from during the command does, which R6 treats like any other snapshot |
| Use the log's stored verdict | A node that has never voted keeps the verdict "empty" for ever |

The first attempt read the verdict before the log was activated, and so trusted an emptied log. The simulator passed; real processes showed it.

**Tests.** The scenarios `keyspace-founders-restart` and `all-keyspace-founders-reboot-twice`, and `TestKeyspaceServesAfterItsFoundersReboot`. `keyspace-founders-are-rolled-back`,
`keyspace-founders-have-disks-from-before-the-reservation` and `TestFoundersWithEmptiedLogsCreateNoInitialLog` require that the other voters stay blocked.

**Cost.** One small file, written with each configuration that has a reservation. Only the configuration that adds the keyspace names the founders, so if they stay down until a standby takes
a voter role, the keyspace still needs `recover`.
