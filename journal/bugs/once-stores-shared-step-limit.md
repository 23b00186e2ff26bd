# `ONCE` stored an error that only its transaction had caused

**Found by** an independent test of ef148fdb.

**Symptom.** In a pipeline of 32 debit scripts with their own IDs, the later ones exceeded the shared step limit. Each repeat got that error for 24 hours, although the script alone needs a small part of the limit.

**Cause.** `ONCE` stored every error of a command that had run.

**Fix.** It stores no error of the step limit if earlier scripts of the transaction have used steps. The exception is a transaction with an automatic ID key, which the released Go client [would resend in two parts](resent-transaction-runs-in-two-parts.md).

**Test.** `TestOnceStoresNoErrorOfSharedStepLimit`.

**Cost.** None.
