# Libraries reported a refusal after a part of a write had been applied

**Found by** an independent tester (a model) of the clients, as a lead.

**Symptom.** A `DEL` of two slots through the cluster client of node-redis or redis-py failed with one key's error, and deleted the other key. go-redis and ioredis send the command whole.

**Cause.** These libraries send one command for each slot, and report the first error. node-redis does so for `UNLINK` and `MSET` too.

**Fix.** docs/clients.md gives each library's call that sends the command whole, so that the node reports a partial effect as `UNCERTAIN`.
A node cannot do more: a part is the same bytes as a whole command on one slot, whose refusal must say that it had no effect.

**Test.** `TestClients` in test/clients runs those calls, and checks that go-redis does not split.

**Cost.** None in the server.
