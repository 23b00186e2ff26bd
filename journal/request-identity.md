# Resent and abandoned writes

## Problem

With default settings, go-redis, ioredis and redis-py resend a write whose reply was lost. One `INCRBY 70` of go-redis then stores 140.
The documented settings prevent it, but nothing told an application that it lacked them until a node crashed.

## What no system can do

**A resend.** In one execution a library sends `INCRBY 70`, its node commits it and crashes, and the library resends it elsewhere. In another the reply
leaves just before the crash, and the application debits a second purchase of 70. Every surviving process receives the same bytes at the same times,
and must apply the command only in the second. The same holds for `MULTI` on a new connection, with or without a forgotten `WATCH`, and for a read or
a part of a `DEL` that the library, or the application, has sent. `TestDefaultGoRedisDebitsTwiceOnlyIfItCannotBeRefused` keeps the cases that remain.

**An abandoned write** has [its own pair of executions](bugs/write-outlives-connection.md).

A server can only demand the missing information, an ID or a deadline, or refuse before the first write.

## Options

| Option | Result |
|---|---|
| Drop equal bytes of one user on a new connection | Not built: it drops the second real purchase |
| Refuse only commands that are not idempotent | Not built: a resent `SET` undoes a later freeze |
| `require_once` for every user | Offered, but not the default: it refuses `valkey-cli` and libraries that never resend, and adds an id-key to each write |
| Refuse a list of libraries that resend | Not built: forks such as valkey-py, and every unknown library, would pass |
| **Refuse every named library except a list of those that do not resend** | Chosen. A wrong refusal costs one setting, and a wrong acceptance a second debit |

The declaration is the connection's name, because all three libraries have a setting for it and repeat it on each new connection.
The rule is an attribute of the user, so that an upgrade stops no running application.

## The proxy

It could fetch the attributes at login and decide itself, but `user change` would then miss open connections. It instead sends `CLIENT ORIGIN` ahead of a write,
only if the link's last one differs, and the node decides. Making the origin part of a link's identity would have failed a `WATCH` that precedes the first `CLIENT DEADLINE`.

## Wrong guesses

- Refusing a queued command seemed enough for a transaction. go-redis and ioredis report only the error of `EXEC`, so the remedy was hidden in 3 of 15 configurations. `EXEC` now repeats it.
- The proxy's dry run of a split `DEL` counts as a read, so it would have been judged by the origin of the link's previous client.

## Cost

A read tests one flag. A write compares a few short strings, without allocating. Neither was timed.
