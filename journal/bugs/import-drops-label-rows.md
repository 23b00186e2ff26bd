# Import took rows that resemble labels for a title

**Found by** the author of the [previous fix](import-drops-rows-above-header.md). Up to eight rows such as `alice,frozen` above the header were skipped with a warning and status 0.
So was any number of rows with an empty value, such as `card:1,`.

**Cause.** The import guessed from the spelling of the key whether a line is a title. The same bytes are also a sorted file.

**Fix.** Any line above the header that is a valid row refuses the file, unless `--extra-headers header` decides. The error comes after the check of the other lines. Otherwise it would recommend that flag
for concatenated files, and hide the error that says that a later title would then be loaded.

**Test.** The new cases of `TestRowAboveHeaderIsNotTakenForATitle` failed before. That test, `TestLinesWithoutDataAreSkippedWithWarning` and `TestEachFileHasItsOwnFormat` required the guess for some titles, and now have titles that are no valid rows.

**Cost.** The title of a spreadsheet, such as `Cards,`, needs the flag.
