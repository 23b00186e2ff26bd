# A bulk load of scripts got other clients' scripts refused

**Found by** an independent test of ef148fdb.

**Symptom.** While one connection in bulk mode pipelined short scripts, 14 to 27% of other clients' purchases got `TRYAGAIN`. The load itself had no error.

**Cause.** The leader's budget ranked scripts only by their last cost. Short bulk scripts drained the credit of all short scripts, and their refusals made that class stop waiting. The origin resubmits only the bulk ones.

**Fix.** Scripts in bulk mode are the lowest class. Short scripts of a connection that only looks like a batch rank above long scripts, so that a flood of those cannot starve a pipeline. Each class sheds on its own.

**Test.** `TestBulkScriptsLeaveCapacityForOtherShortScripts`.

**Cost.** Scripts in bulk mode get no turn while other scripts use the whole budget.
