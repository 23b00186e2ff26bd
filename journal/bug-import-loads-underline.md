# Import loaded sqlcmd's row of hyphens as a key

**Found by** an independent tester (a model) of the tools, and repeated on real processes.

**Symptom.** `---,-----` below the header became the key `---`, with status 0. Without `-W`, the values also kept the spaces that fill their column.

**Cause.** Both are valid CSV.

**Fix.** A row of hyphens directly below a header, and a row count, are skipped with a warning. If the title of `value` ends in a space, a value with surrounding spaces is rejected, since they may be data or padding.

**Tests.** `TestLinesWithoutDataAreSkippedWithWarning`, `TestHyphensAreDataUnlessTheyUnderlineHeader`, `TestPaddedValueOfFixedWidthColumnIsRejected`. Their files are typed after sqlcmd's format; sqlcmd itself was not run.

**Cost.** A first row that has only hyphens, three or more in one field, is not loaded.

## Similar lines

The fix's author found these by trying further files.

| Symptom | Fix | Test |
|---|---|---|
| In concatenated files, `sep=,` or a title such as `Limits,` above a later header became a key, with status 0 | `sep=,` is skipped. A title cannot be told from a key with an empty value, so a later header stops the import if the first file has such a title. One above a later header only is still loaded as the valid row that it is | `TestTitleRowOfConcatenatedFileIsNotLoadedSilently` |
| `NULL` in `expires_at` was rejected, against the manual, and so was a space before the zone | Both are accepted | `TestExpiryTimesOfSQLServer` |
