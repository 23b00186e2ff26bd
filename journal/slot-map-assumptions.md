# Clients with old slot maps

A Redis Cluster library shows neither the version of its slot map nor which connections are its own. Two [reproduced leads](open-leads.md) follow from that. One is fixed, and the other has a proof.

## A scan with an old map

In one execution a client holds a map with only node A. In another it has just loaded the current map from node B. Each opens a connection to A and sends `SCAN 0`.
If the first execution has a second process on that host, which loads the map from B, then every node receives the same bytes in both. So A either refuses both, or lists for both what the old map expects.

| A's answer | Result |
|---|---|
| Its slots, and those that moved while the client's host could be seen | Released. [498 of 1,000 keys](bugs/scan-with-old-map-omits-keys.md), without an error |
| A refusal, unless this connection has loaded the map | Not built. A library loads its map from one node and scans all. It is also unsound, see below |
| **Every slot that any map can have given it** | Built and kept. 1,000 of 1,000 keys. go-redis, valkey-go, ioredis, node-redis 4 and 6 and redis-py each complete a scan after a rolling restart of three nodes. The two Go libraries, which were counted, get 900 names for 300 keys |
| The same, with each claim on disk | Not built. A restored disk has an old history, and each claim of a slot would have to wait for an fsync |
| **The same, with the history saved at a stop** | Built and kept. See below |

**Wrong guesses.** Permanent duplicates were first rejected as a burden on correct clients. But Redis allows them, the released nodes already sent them to every host that stayed connected from a node's restart on,
and the client port lists each key once. A connection that had loaded the map seemed to prove that its client is current. It does not: an application takes its list of nodes once, and its library reloads the map during a long scan.

**Which nodes know every map.** A process that has run since before the cluster existed, and its successors after orderly stops. A non-voter joins a new cluster exactly as an emptied node joins an old one, so `bootstrap` first tells every node the new cluster's ID.
A node that misses this notice lists the whole site. So does one whose site has begun a change of holders, because a neighbor can advertise the result first.

**The history at a stop.** A node that knows every map writes its slots to both its data directory and its runtime directory, and the next process deletes both before it serves. Equal copies prove that no other process has run in between.
The voters must also confirm the configuration's version at the stop. A crash, a reboot or a restore leaves no equal copies.

A node also listed the slots of any other node that had returned. That was left from the estimates: their substitute now lists them for good. Without its removal, a rolling restart would again make every node list everything.

Names for each of 24,000 keys, and pages of `COUNT 1000`, in a site of 12 nodes with two copies. No scan missed a key, also with three maps from during the restarts:

| After | Without both changes | With them |
|---|---|---|
| The bootstrap | 1.00, 28 pages | 1.00, 28 pages |
| One restart | 2.93, 86 pages | 1.09, 31 pages |
| A rolling restart | 12.00, 336 pages, 3.0 s | 2.00, 56 pages, 0.5 s |
| That and one crash | 12.00, 336 pages | 2.84, 80 pages |

**Cost.** Each node without the history adds one scan of the whole site, and never regains it. That includes every node of an upgraded cluster, so a site of *n* such nodes does *n* times the work.
No less is complete: the node may once have been its site's only running one, and a client with that map scans no other.

## A move of slots reorders unawaited writes

**Reproduced** with ioredis and real nodes, by holding the first write in the client's socket while a node returned and the client reloaded its map. Both writes got `OK`, and the first one's value stayed, in 2 of 2 runs.
Without the added delay, 1 of 27,263 pairs was reordered.

**Proof that no server prevents it.** Let a slot move from node A to node B while both run, as it must when a node is added or returns. Take two executions on one client host:

1. One client sends W1 to A, and the network delays it. The client reloads its map, and sends W2 of the same key to B. W2 is acknowledged, and then W1 arrives.
2. One process has the old map and is idle. Another loads the new map, and sends W2 to B. After W2 is acknowledged, the first process sends W1 to A.

The nodes receive the same bytes at the same times, so they treat W1 alike.

| They | Consequence |
|---|---|
| Apply W1 after W2, or answer `MOVED`, after which the library resends it | Execution 1 is reordered |
| Acknowledge W1, but order it before W2 | Execution 2 is not linearizable: W1 began after W2 had returned |
| Answer W1 with an error that the library reports, or close its connection | In execution 2 an awaited write fails at a healthy node, as would the next write of every client with the old map. A rolling restart must fail none |
| Hold W2 until W1 has arrived | In execution 2, W1 is sent only after that reply, so W2 is never answered |

Closing A's idle connections before the move changes nothing, because in both executions the library opens a new one for W1. Execution 2 also ran with ioredis, and had the same replies and final value (2 of 2).
`TestNodeAcceptsWriteOfOldSlotMapAfterWriteAtNewNode` keeps the case. The promised order is therefore that of one connection, which the proxy keeps through a move.
