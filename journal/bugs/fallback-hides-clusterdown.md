# The proxy and the Go client hid CLUSTERDOWN

**Found by** an independent test of `ef148fdb`. Without a majority, the proxy answered `TRYAGAIN no node answered`, although its node had answered `CLUSTERDOWN`.

**Cause.** The router kept only the last failure, which was a fallback site's refused connection.

**Fix.** A node's refusal outranks a later failure of a connection, unless that failure leaves a write uncertain.

**Test.** `TestRefusalOfANodeOutranksALaterConnectionFailure`.
