# Repetitive values were never compressed

**Found by** an independent test of ef148fdb.

**Symptom.** Values that repeat a few templates, and hexadecimal or Base64 text, had a compression ratio of 1.00.

**Cause.** `zstd.BuildDict` fails if the samples share no substring, or if the shared ones cover them completely. The trainer discarded that error, and nothing is compressed without a dictionary.

**Fix.** The trainer supplies a history of eight zero bytes if it has none, and after a failure adds one sample that has both matches and literals. The ratios are now 7.2 for templates and 1.9 for hexadecimal text.

**Test.** `TestTrainingOnDegenerateSamples`, which had accepted a missing dictionary, and had even required that for Base64.

**Cost.** Reads and writes of those values now pay for compression, as others do.
