# Import took rows above the header for a title

**Found by** an independent test of `ef148fdb`. A CSV file that had been through `sort -u` loaded 500 of 2,500 rows, with one warning and status 0.

**Cause.** Any text above the first header, up to 64 KiB, counted as a title.

**Fix.** A line there that has a key and a value has two meanings, so the file is refused unless `--extra-headers header` decides, as for the [other ambiguous lines](../csv-import.md).
Refusing every such line also refused the titles of real exports, such as `Exported,May`. So up to eight stay a title if their key is a comment, a phrase or one word without digits.
A file with at most eight rows of such keys above its header is the same bytes as one with a title, and lost them with a warning, until [that exception was removed](import-drops-label-rows.md).

**Cost.** A title such as `2027-01-09,cards` needs the flag.

**Test.** `TestRowAboveHeaderIsNotTakenForATitle`.
