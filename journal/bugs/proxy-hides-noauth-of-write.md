# Through the proxy, a removed user's write got `UNCERTAIN`

**Found by** an independent tester (a model) of the clients and the tools.

**Symptom.** After `user remove`, the user's `SET` on an open connection got `UNCERTAIN` after 4 s. A node, and the proxy of `15a9483`, answer `NOAUTH` at once. The write had no effect.

**Cause.** The node answered the `CLIENT DEADLINE` ahead of the write with `NOAUTH`, and closed the link. The proxy discarded that reply, and took the write for lost.

**Fix.** The node runs nothing after that reply, so the link's remaining ordered requests get it. A write behind a read that got the `NOAUTH` still ends in `UNCERTAIN`.

**Test.** `TestWritesOfARemovedUserGetNoAuth`.

**Cost.** None.
