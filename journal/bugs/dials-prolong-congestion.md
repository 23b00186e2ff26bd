# Repeated dials kept a congested machine congested

**Found by** [a run with 1,000 nodes](../thousand-nodes.md).

**Symptom.** Two voter machines never became ready again, although one of them had no steal and the load had ended. Each opened about 10,000 TCP connections a second, and its network tunnel stayed saturated.
Before the bootstrap, 997 of the 1,000 nodes were congested and the median machine was 6% idle.

**Cause.** A dial starts another attempt every 90 ms, so that a partition ends quickly. But each channel dialled by itself, with a second dial to measure the segment size: up to 78 attempts a second for each peer, from both sides.
Once those queue for longer than their timeout, none succeeds. Before the bootstrap, each channel also repeated a whole TLS handshake every 90 ms.

**Fix.** The dials of one peer share one repeated attempt in each 90 ms. Any connection to or from that peer grants each of them one more. A second run still had one such machine, at 4,400 connections a second, so the interval now also grows to 1/32 of the outage, up to 1 s. [A third run](../thousand-nodes.md#the-third-question) still had two, which recovered after minutes.
Handshakes without a cluster ID back off to one a second, until the node joins.

A tester (a model) then measured writes that resumed after up to 3.1 s instead of 2.4, when a majority needed a link that had been cut for 35 s. Dials between voters are therefore not paced, and it is now up to 2.2 s.

**Tests.** `TestDialsOfSilentAddressShareTheirAttempts` had 65 sockets where it allows 25, and `TestHandshakesBackOffUntilTheBootstrap` failed too. `TestAttemptsBackOffDuringALongOutage` covers the growth.

**Cost.** After a partition, all but one of a non-voter's connections to a peer open up to one round trip and 90 ms later, and the first up to 3% of its duration later. A node that is not dialled can join up to a second after the bootstrap.
