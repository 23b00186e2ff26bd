# A rebooted candidate stayed blocked beside three running voters

**Found by** an independent tester (a model) of recovery.

**Symptom.** A voter that rebooted after an unheard candidacy reported "voter does not answer" for as long as another was down.

**Cause.** R6 needs a leader in the highest term of all answers, including the own one. No other voter knew that term.

**Fix.** A voter without proof of its log reports its term in its subscriptions, and the others adopt it.

**Tests.** The scenario `candidate-reboots-while-a-voter-is-down`.

**Cost.** One election in each such range.
