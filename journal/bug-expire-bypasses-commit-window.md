# A pipeline of `EXPIRE` bypasses the commit window (open)

- **Found by** an independent tester (a model), at `6c9afc7`.
- **Symptom:** an outage at every site, without a fault. The tester's workloads: 1,500 `EXPIRE`s of 100 KB values with uplinks of 50 Mbit/s, and 32,000 of 2 KB values at 20 Mbit/s.
- **Probable cause:** the windows charge the size of the request, but the replicated entry contains the whole value.
- **Suggested fix, not attempted:** charge the commit window with the size of the evaluated entry. Check the other commands that rewrite a stored value too.
- **Test:** `TestExpireBurstOnLargeValuesHasNoUncertainReply`, an expected failure. It shows the `UNCERTAIN` replies, not the failures of other clients.
