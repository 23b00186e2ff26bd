# Why nodes do not refuse clients with old slot maps

Two [reproduced leads](open-leads.md) remain assumptions. Neither is impossible to prevent, but each prevention fails or burdens correct clients. The options below are argued, not built.

## A scan with an old map misses keys

In one execution a client holds a map with only node A. In another it has just loaded the current map from node B. Each opens a connection to A and sends `SCAN 0`.
If the first execution has a second process on that host, which loads the map from B, then every node receives the same bytes in both, so A must answer both alike.

| A's answer | Effect on the client with the current map |
|---|---|
| A refusal, unless this connection has loaded the map | A library loads its map from one node and scans all, so every such scan fails |
| Every key that A has ever served | After a rolling restart, every scan lists each key once for each node, permanently |
| That only for hosts that A remembers across restarts | The same for every lasting host, and keys are still missed once the node that gave the map has left |
| **A's current slots, and those that moved while the client could be seen** | None |

A scan on the standalone port needs no map, and is always complete.

## A move of slots reorders unawaited writes

The first write goes to node A, the client reloads its map, and the second goes to node B. If the first is delayed, the nodes receive the same bytes as from two clients, of which
the one with the old map writes last. That write must win or be refused.

`MOVED` is no refusal, because the library resends the write to B, after the second one. So A would need an error that libraries do not retry, and B would have to wait until A has stopped
accepting writes. Every restart would then fail the awaited writes of clients with the old map, which succeed today, and nothing would make a library reload that map.
Both orders are linearizable, because the writes overlap. The promised order is that of one connection, which the proxy keeps through a move.
