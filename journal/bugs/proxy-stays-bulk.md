# One burst gave a proxy connection a timeout of 20 s for ever

**Found by** an independent tester (a model) of the clients and the proxy.

**Symptom.** A node was killed 15 s after a connection's only burst, and the connection got no reply for 19.8 s.

**Cause.** A bulk load ended only when no write was unanswered, which never happens on a multiplexed connection.

**Fix.** It ends with the answers to the burst, unless the connection has filled its window since.

**Test.** `TestBulkLoadEndsWithTheAnswersToItsWrites`.

**Cost.** A loader that paces itself has 4 s between its bursts.
