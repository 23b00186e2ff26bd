# Import stored other records than the file had

**Found by** independent testers (models) of the backup tools, at 15a9483. All cases but the last exited with status 0.

| How it showed | Cause | Fix |
|---|---|---|
| CR LF in a quoted value became LF; with rows that end in CR CR LF, every value ended in CR | `encoding/csv` normalizes exactly one CR | `lineReader` gives it bare LFs, and quoted fields get their own endings back |
| A title such as `"Notes, internal"` removed every field's leading spaces | The search for padding looked inside quotes | It looks outside, and padding causes a warning |
| Concatenated files added a key, or swapped keys and values | Only an identical line counted as a header | Any header applies from its line on |
| `4.11111e+15` was loaded as a key | The pattern had only `E` | Both cases |
| Truncated UTF-16 stored U+FFFD | The decoders replace invalid input | Decoded records with U+FFFD are rejected |
| Unexpired keys were dropped if the tool's clock was ahead; an expired last record left the earlier one | The tool skipped records by its own clock | Every record is written, and the cluster decides. A source with only `PTTL` is written with `PX` |
| Microseconds and `20270108170306` expired centuries late | Any large number counted as milliseconds | Such numbers are rejected; `export` writes a real deadline of that size with the suffix `ms` |
| `expiresAt` after the first line was ignored silently | Only that line was examined | One warning for each name |
| An unclosed quote made 990 rows count as one | The record ran to the end of the file | Each of its lines is rejected and counted |

Resuming after the first line of an unclosed quote would load more rows, but a truncated multi-line value looks the same, and its lines would become keys.

**Tests:** `TestCSVIsStoredUnchangedOrRejected`, `TestClusterClockDecidesExpiry`, `TestUnknownMemberOfAnyLineCausesOneWarning` and `FuzzCSVRoundTrip`.
`TestFileFormsGiveEqualKeys` had expected the conversion of quoted line endings.

**Cost:** an expired record now takes a write and a read. A file whose line endings were all converted keeps the converted ones in its values. Speed was not measured.
