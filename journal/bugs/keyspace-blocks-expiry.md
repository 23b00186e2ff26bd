# A new keyspace blocked the deletion of expired global keys

**Symptom.** 8,000 keys with a prefix expired together, and `keyspace create` for that prefix followed at once. It succeeded. Every site then kept 989 records,
and `SCAN` and `DBSIZE` kept listing 13 global keys that had expired later.

**Cause.** The search for the prefix used `SCAN`, which omits expired keys that are still stored. The leader then refused each deletion that had one of those keys, because they
belonged to another keyspace. A deletion starts at a range's earliest expiration time, so every later one had them too. A reservation that an interrupted command left had the same effect.

**Fix.** The leader refuses no deletion of expired keys, and the search counts every stored key. The first change alone would free the space. But the global change stream could then report the deletion of a key
after the new keyspace's stream had reported its first write, and a consumer of both would drop that value.

**Tests.** `TestExpiredKeyIsDeletedWhileItsPrefixIsReserved` and `TestScanOfStoredKeysListsExpiredKeyUntilItsDeletion`.
