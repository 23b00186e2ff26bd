# Import loaded lines of a file's layout as keys

**Found by** an independent tester (a model) of the tools, for the first line below, and by the fix's author.

**Cause.** Each of these lines is valid CSV.

| Symptom, with status 0 | Fix | Test |
|---|---|---|
| sqlcmd's `---,-----` below the header, or `sep=,` of a concatenated file, became a key | The line is rejected, unless its key is quoted | `TestRowThatMayBeLayoutIsRejected` |
| Values kept the spaces that fill a fixed-width column | Below such an underline, a value with surrounding spaces is rejected | `TestPaddedValueOfFixedWidthColumnIsRejected` |
| A title such as `Limits,` above a later header became a key | The import stops if the first header has such a title too. Otherwise see [import-loads-later-title.md](import-loads-later-title.md) | `TestTitleRowOfConcatenatedFileIsNotLoadedSilently` |

A row count such as `(2 rows affected)` is no valid row, and is now skipped with a warning. `NULL` in `expires_at` was rejected, against the manual, and so was a space before the zone (`TestExpiryTimesOfSQLServer`).
The test files are typed after sqlcmd's format; sqlcmd itself was not run.

**Cost.** sqlcmd's output loads its rows, but gives status 1 until the underline is removed.

## The first fix skipped such lines

A second tester (a model) showed on real processes that it dropped valid records with status 0, such as one whose quoted first field began with the line `sep=;`. It also missed the padding of narrow columns,
and refused files that `15a9483` had loaded correctly. So these rules now reject instead of skipping, and are narrower (`TestRowThatOnlyResemblesLayoutIsLoaded`).
A third tester showed that a title of two rows then loaded again. The check now covers as many rows as precede the first header (`TestTitleOfSeveralRowsIsNotLoadedSilently`).

## Padding without the underline

**Found by** an independent tester (a model) of that fix, and repeated on real processes.

**Symptom.** After the operator had removed the underline, as the rejection advises, `card:3,lost    ` was stored with its spaces and status 0.

**Cause.** Only the underline counted as a sign of fixed column widths.

**Fix.** So does a row whose unquoted fields are as wide as their titles, if a title is padded or all earlier rows are aligned too. Its value is rejected if it has surrounding spaces.
Without the header's widths, as under a retyped header, nothing shows that the spaces are not data, and they are stored.

**Tests.** `TestPaddedValueWithoutUnderlineIsRejected`, `TestSpacesOutsideFixedWidthColumnsAreLoaded`.

**Cost.** A value with intended spaces in a row that is aligned by chance, such as a first row `abc,lost ` below `key,value`, must be quoted.
