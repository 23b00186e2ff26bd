# Import took a CSV row for a header

**Found by** an independent tester (a model) of the tools.

**Symptom.** After the row `card:10,frozen,key,value`, the keys and values came from the third and fourth columns, with status 0.

**Cause.** Any row with both words counted as the header of a concatenated file.

**Fix.** A valid row is a header only if it selects the same columns, or has no new title. Otherwise the import stops and names the line.
Taking it as data would misread a second file with the header `id,key,value`.

**Test.** `TestAmbiguousHeaderFailsImport`.

**Cost.** Such a file must be split or converted. `15a9483` took the line as data.
