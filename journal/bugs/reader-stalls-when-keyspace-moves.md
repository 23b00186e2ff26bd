# Readers of changes stalled when a keyspace moved to other sites

**Symptom.** After `keyspace set` replaced all three sites, `changes` and `backup create --follow` stopped advancing. They failed after a minute, or the backup resumed after 30 s with a gap.

**Causes.** The reader learned of the new sites at one probe, and asked them to retain the history only at the next, 2 s later. The former sites had left by then. It then took its own
site for a holder, because it numbers ranges from zero and the site holds those of the global keyspace. So it waited for a lease there, instead of asking for the history of a moved range.

**Wrong guess.** That the reader never learned of the change, because it probes no node that has refused range 0. A trace of its probes showed otherwise.

**Fix.** A new configuration is followed at once by the requests for retention, and a site outside the keyspace is no holder. In three runs with three readers each, none then missed a change.
A change that begins and ends between two probes can still leave a gap, which the reader reports.

**Test.** `TestSiteThatHasLeftTheKeyspaceIsNoHolder`.
