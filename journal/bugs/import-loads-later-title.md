# Import loaded a title that only a later header has

**Found by** an independent tester (a model) of the tools, and repeated on real processes.

**Symptom.** The lines `key,value`, `card:1,1`, `Limits,`, `key,value` loaded the key `Limits`, with status 0.

**Cause.** The line is a valid row, and was suspected only if the first header had a title too.

**Fix.** The import stops and names the line if a header follows within 5 rows of one that has an empty value or starts with `#`, and whose key is the file's first phrase, first capitalized word or first other word.
Keys with an inner colon in their first word never count, nor do single words with digits or mixed case (except those like `Sheet2`), nor does the first row. Any other such row directly above a header is loaded with a warning.
Stopping at every empty value above a header was tried before, and refused files that `15a9483` loads.

**Tests.** `TestTitleAboveOnlyALaterHeaderStopsImport`, `TestTitleInEarlierBatchIsReportedAsLoaded`, `TestEmptyValueAboveLaterHeaderIsLoaded`, `TestRowThatMayBeTitleCausesWarning`.
Of 6,000 generated files without titles (one to three exports, six forms of key, up to 100% empty values), a first version refused 2, for random tokens such as `rPTUHoWZ`. All now load as with `15a9483`.

**Regression.** Another independent tester (a model) found that `merchant:Cafe 21,` above a later header stopped a clean file that `15a9483` loads, because the space was tested before the colon.
The colon is now tested first. Two new cases in `TestEmptyValueAboveLaterHeaderIsLoaded` cover it; the test failed before. A title like `Report:May 2027,` now loads, as with `15a9483`.

**Cost.** If `maintenance,` is a real row that ends an export of keys like `card:1`, the files must be imported separately.

**What remained,** until [a check of the whole input](../csv-import.md) replaced these rules and their tests. `Limits,May`, or `Limits,` after `Alice,1`, still loads. The same bytes are a clean file, so no rule can be right for both.
That tester found three more inputs that load with status 0, as with `15a9483`: `Limits,` above `09/01/2027,10:15`, a non-ASCII row that is padded by bytes, and padding of only the value column
(the last two in `TestPaddingThatResemblesDataIsNotLoaded`). Each is also valid data, and no rule was tried for them.
