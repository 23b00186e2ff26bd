# A dial of an admin port outlived its request

**Found by** the third [run with 1,000 nodes](../thousand-nodes.md#the-third-question): a congested node had 106 TLS handshakes in progress for the 24 heartbeat streams of its site.

**Cause.** Go's HTTP transport detaches a dial from its request, so that a later request can use the connection. These transports serve one request, and the dial had no timeout.
A node repeats its heartbeat request every 0.8 s, so each paused or congested neighbor cost it another socket at that rate, until the kernel or the neighbor ended them.

**Fix.** The dial has the request's context. All admin requests share that code.

**Test.** `TestDialEndsWithItsRequest` failed after 20 s with the connection still open.

**Cost.** None.
