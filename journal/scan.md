# SCAN, cluster clients and WATCH

## The problems

A cursor used to be the range followed by the 48-bit XXH3 hash of the next key, and every node enumerated the whole site.

| Symptom | Cause |
|---|---|
| node-redis 4 missed up to 4% of the keys, without an error | It converts cursors to doubles, and they had up to 62 bits |
| A restricted user, and `monitor`, could tell which cards are frozen | `COUNT 1` returned the hash of each forbidden key |
| Cluster clients listed and counted each key once per node | They add up the nodes' replies |
| `EXEC` aborted with no other writer | `WATCH` of an expired key is the entry that deletes it, and reported version 0 |
| A node with a hung disk omitted an acknowledged key (found while reading the code) | The scan read only the store, which lags the log; a lease proves nothing about the store |

## Cursors

A cursor is a 16-bit tag, a 14-bit range and 23 bits of hash. Keys with the same 23 bits share a page; truncating the old cursor
instead would loop for ever on such a pair with `COUNT 1`. The server keeps no state per scan, so restarts and snapshots lose nothing.

These ways to hide forbidden keys were compared by argument. Only the fourth and the last were run.

| Option | Result |
|---|---|
| Encrypt the cursor, or keep it in the server | Page sizes still count the hidden keys between two keys that the user has placed |
| Refuse `SCAN` to restricted users | Breaks documented behavior |
| Read until `COUNT` readable keys, or one whole range | Unbounded, or 73,000 record reads a call at 300 million keys |
| Stop after 512 hidden keys, counted from the cursor | One more hidden key moves the next cursor; the disclosure test fails. A random limit only makes the client repeat the call |
| Choose a fixed width from the range's key count | A writer adds keys until the width changes, and so learns the exact count |
| **Stop after an aligned block of 2^n buckets with at least 512 hidden keys** | The user can neither shift the blocks nor add hidden keys. One key matters only in a block with exactly 511 others |

With fewer than 512 hidden keys, the replies are those of a database without them. Response time still depends on the records read.

A complete scan of 50,000 keys with `COUNT 100`, on three nodes with TLS and 4,096 ranges, three times each on a busy machine:

| User | Before | After |
|---|---|---|
| All keys | 502 calls, 1.94 to 2.29 s | 502 calls, 2.24 to 2.49 s |
| 1% of the keys | 502 calls, 1.75 to 2.01 s | 64 calls, 0.83 to 1.13 s |

The versions did not alternate, so the first row does not establish a difference. Each call to another node opens a new TLS connection.

## Telling cluster clients apart

They send nothing distinctive on the connections that they scan, but only they connect to the address in the slot map. So the map
advertises a second port, and a connection has the kind of its listener.

An address per node in the membership table was the first plan. That table cannot be edited after `bootstrap`, so an existing cluster
could never have turned the port on. A port that is always on would have cut off every cluster client behind an existing firewall.
The port is therefore one setting, an offset, which old files lack.

Splitting the keys among the nodes creates gaps that the whole-site scan did not have:

| Gap | Remedy |
|---|---|
| A range moves during one node's iteration, possibly between two other nodes | The tag is a hash of the site's map, so the cursor is refused. Two maps share a tag once in 65,535 |
| It moves between two nodes' iterations, or the client's map is stale | A node also lists the ranges that moved since the client may have loaded its map |
| One node advertises a substitute that has not seen the failure | A substitute is advertised only once it [claims](proxy.md#the-slot-map) the range |
| valkey-glide credits a node with the slots that it has at the end of its iteration, unless its epoch changed: 37% of the keys were omitted | `cluster_my_epoch` is the time of the node's last map change. A counter would repeat after a restart |

A wrong guess was that a site's nodes agree on failures. A node monitored a neighbor only while it forwarded to it, so the last row was the
normal case: without both remedies, the test with a killed node loses keys.

Listing moved ranges for a fixed two minutes left a client with an older map without half of the keys, and listing them for ever would bring the
duplicates back. The server cannot see a client's map, so it bounds its age by the connection's, and by when the client's host last got a map.
A wrong bound costs duplicates. The evidence is missing if that node has restarted, or if another process on the host loaded a newer map and the client kept no connection.

## WATCH

`WATCH` now reports its own entry's index for every absent key, so neither its own deletion nor a later purge of older tombstones
aborts `EXEC`. It also reports a digest of the record, because a recovery that drops entries makes the log use their indexes again.

One needless abort remains. A tombstone that is newer than the `WATCH` can be purged after 50 s, and the floor that replaces it does not
say which key was deleted. Ignoring the floor would let `EXEC` succeed after a `SET` and a `DEL` of the watched key.
