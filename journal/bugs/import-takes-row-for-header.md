# Import took a CSV row for a header

**Found by** an independent tester (a model) of the tools.

**Symptom.** After the row `card:10,frozen,key,value`, the keys and values came from the third and fourth columns, with status 0.

**Cause.** Any row with both words counted as the header of a concatenated file.

**Fix.** A valid row is a header only if it selects the same columns, or has no new title. Otherwise the import stops and names the line.
Taking it as data would misread a second file with the header `id,key,value`.

**Test.** `TestAmbiguousHeaderFailsImport`.

**Cost.** Such a file must be split or converted. `15a9483` took the line as data.

## `value,key` still swapped the columns

**Found by** a review of that fix, and repeated on real processes.

**Symptom.** `key,value`, `value,key`, `a,1` loaded the key `1`, with a warning and status 0. The row `Key,Value` was dropped. An invalid row such as `card:1,key,value` moved the columns.

**Cause.** A line without new titles, and every invalid row, counted as a header, although either may be data.

**Fix.** A line changes the columns only after a byte order mark, or if it is no valid row and has no new title. An ambiguous line that would keep the columns is rejected; any other stops the import.
An exact repetition stays a header, as in `15a9483`, because concatenated files must load. It now causes a warning.

**Tests.** `TestAmbiguousHeaderFailsImport`, `TestRowThatMayBeHeaderOfSameColumnsIsRejected`. Those cases, and the case `two column orders`, had expected the guess.

**Cost.** Files with different column orders and no byte order marks must be imported separately.
