# A bulk pipeline of `EXPIRE` gets refusals instead of backpressure (open)

**Found by** an independent tester (a model) of the [pacing of large entries](bug-expire-bypasses-commit-window.md).

**Symptom.** Of 1,500 pipelined `EXPIRE`s of 100 KB values with uplinks of 50 Mbit/s, 1,055 to 1,206 get `TRYAGAIN` after about 12 s. As many `SET`s had 0 and 3 failures. Before that pacing, 1,042 got `UNCERTAIN`.

**Cause.** Backpressure counts the size of requests. The node reads all these at once, so their 10 s of resubmission end together, while the links need about 45 s.

**Not fixed,** and no fix was built. Counting the 10 s from the connection's last success would be small, but lets a write of a dead client run later than the documented 20 s.
To try: limit a connection's first writes that read their keys, and then count their estimated excess in `queuedWrites`.

**Test.** `TestBulkPipelineOfSmallCommandsOutlastsSlowAdmission` is expected to fail. It has a mock of the engine.
