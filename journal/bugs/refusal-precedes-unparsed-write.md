# A node let a library repeat a pipeline whose first read it had refused

**Found by** a reading of the code, after [the same bug in the proxy](proxy-lets-library-resend-pipeline.md).

**Symptom.** A pipeline's first read got a plain `TRYAGAIN` before the node had parsed the write behind it. A library that resends then repeats the whole pipeline, with that applied write.

**Cause.** The suffix `_PIPELINED` depended only on the commands that had been executed.

**Fix.** A refusal also gets the suffix while the connection has input that it has not executed. Delaying the refusal instead would deadlock with a connection that waits for its replies to be sent.

**Test.** `TestRefusalOfReadBeforeUnparsedInputIsNotResendable`.

**Cost.** A pipeline of reads can get the suffix too, and its library then reports the refusal instead of retrying. Each command of a library costs one atomic load.
