# Removed nodes, half-open connections, duplicates and DNS

All timings are from one shared, heavily loaded machine.

## Removed nodes

Three voters that `recover --destroyed` had removed stayed ready after a partition, served stale values and acknowledged writes. Every
member refused them, but a refusal had no reason.

A refusal now has a code and the rank of the acceptor's configuration. "Not a member at a higher rank" proves the removal by R7. A new
node is refused only at a lower rank. In the same scenario there were then no stale reads.

| Reaction | Result |
|---|---|
| Exit | Not built: the manual promises that a removed node does not exit, and a supervisor would restart it for ever |
| Halt the engine and close the client ports | Built first. Commands in progress would never be answered, and clients saw only "connection refused" |
| Refuse at the backend, and close the transport | Chosen. The reply names the cause, and the stop needs no special case |

Voters that are all removed together had no message for the remaining nodes, so a timer first dialled each holder. R6's contact with
absent holders then did the same: the test passed without the timer, and it was deleted.

## Half-open connections

Behind a TCP proxy, a node that restarted on another host never became ready: the proxy acknowledged every byte of the old connections.

| Option | Judgement |
|---|---|
| A heartbeat on every connection | Estimated at a third more idle traffic, for connections that datagrams leave idle |
| Reset after a silence | A pause of one node would lose messages on all its connections, and cause a burst of handshakes |
| A receipt only for bytes read, and a replacement that the acceptor may refuse | Chosen. An idle connection costs nothing, and the node that knows decides |

The acceptor asks the kernel for unread bytes, because after a pause the new handshake can run before the old connection's reader.

| Measurement, `lease_period` 2 s | Result |
|---|---|
| Restart on another host behind a real proxy | Ready 2.9 s after the start of the process |
| `fault half-open` on world8 with `lease_transport = 'tcp'`, three sites | The last failed command was sent 1.0 to 1.2 s after the fault |
| The same with `auto`, and UDP dropped too | 1.3 to 1.5 s |
| A voter paused for 2 s, a non-voter for 3 s, with each transport | 0 of 158 connections lost |

Emulated handshakes have no delay, so a real path adds three round trips. An idle connection is tested after a busy one was replaced,
so it takes twice as long. Commands that were forwarded into a half-open connection at first waited 3.8 s for their timeout. Both ends now tell
the engine of a replacement, which repeats the reads at once.

Many replacements went unreported: the dialler reported one only if the old connection was still open, but the acceptor closes that before it replies.

## A copy of a running node

The newest connection took the inbound slot, so two processes displaced each other, and the original was disabled for 29 of 30 s.
Preferring the first process would let the copy win for good during a pause. The process that answers at `peer_addr` is the only one
that can receive, so it always wins. Another is refused if that one shows activity while the request waits. The original then lost 0 of 30 s,
as a voter and as a non-voter.

## DNS

Every dial made a lookup, so with DNS down a partition never healed. With the last addresses, the site was ready 1.7 s after the partition.
