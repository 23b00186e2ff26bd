# A backup lacked a write from before its start

**Found by** independent testers (models) of backups and of the tools.

**Symptom.** With an asymmetric path or one wrong clock, 11 to 25% of the backups lacked a write that was acknowledged just before their start or signal.

**Cause.** The target was the node's `earliest` time, which then lags.

**Fix.** A node starts a reader without a cursor only at a proof whose time has reached its `latest` at the request.

**Tests.** `TestFirstProofFollowsItsRequestDespiteWideInterval`.

**Cost.** A current cursor usually needs one more proof, 200 ms later. A node whose interval is wider than about 3 s refuses, and the reader turns to another.
