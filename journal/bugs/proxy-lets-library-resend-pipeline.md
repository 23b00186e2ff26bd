# The proxy let a library repeat a pipeline's applied writes

**Found by** an independent test of `ef148fdb`. While one keyspace was down, 30 pipelines of go-redis with its default resends debited 43 to 51 times.

**Cause.** The proxy added `_PIPELINED` only once it had parsed a second command with keys. A fast refusal left earlier if that command was incomplete, or waited behind `SCAN`. A node counts any input behind a write.

**Fix.** The proxy does too. It also marks the refusal of a read while later input is unexecuted, because a library repeats the whole pipeline for that as well.

**Cost.** In that case, a library no longer repeats a refused pipeline of reads by itself.

**Test.** `TestRefusalForbidsAResendOfAnyInputBehindIt`.
