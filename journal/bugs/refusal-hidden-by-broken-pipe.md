# `recover` took a running node for a silent one

**Found by** repeating a recovery of a TLS cluster on one CPU. One run in 16 reported no answer from a running voter, and then failed with `broken pipe` at another.

**Cause.** A node without a majority refuses an action that has only a password, and the command repeats it with a certificate. The node closed the connection without reading the body,
and the failed write of that body could precede the refusal.

**Fix.** The admin client sends `Expect: 100-continue`. **Test.** `TestRefusalOfLargeFencesIsReceived`, which failed in five runs of five before.

**Cost.** One more round trip for each admin request with a body.
