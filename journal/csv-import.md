# Ambiguous CSV

## The problem

`import` loaded the title of a concatenated file as a key, and stored the padding of fixed-width columns, with status 0. Each fix added a guess: the spelling of keys, the distance to
the next header, the widths of columns. Each guess had a counterexample ([titles](bugs/import-loads-later-title.md), [padding](bugs/import-loads-underline.md),
[headers](bugs/import-takes-row-for-header.md)), because the same bytes are also a clean file. A title in an earlier batch was already stored when its header was read.

## Options

| Option | Result |
|---|---|
| Guess from the content | Five known inputs stored wrong data, and one rule refused a clean file |
| Reject only the ambiguous line | Not enough: the title above it has been loaded |
| Accept a header only in the first row | Not built. It refuses ordinary spreadsheets with a title, which are not ambiguous |
| **Check the whole input, and refuse it unless a flag decides** | All five inputs are refused with no write |

Several arguments replace concatenation, so each file's title is again above a first header.

Three rules remain, because the file states them. A header directly after a byte order mark starts a file. A header with a space after its delimiter defines that delimiter.
A row count such as `(2 rows)` has no delimiter, so it cannot be a row. A padded key stays a rejection of its row: no reading of it is stored.

## Costs

- CSV is parsed twice. From memory, the check read rows of 2 KB at 580 to 676 MB/s (three runs). A file of 500 MB took 11 to 17 s on four CPUs that two loaded clusters shared.
- CSV from a pipe needs its size in `TMPDIR`, in a file without a name. JSON Lines is not checked or copied, so `export | import -` still streams.
- A repeated header, and spaces that a writer such as Python's `csv` leaves unquoted, now need a flag.
- The output of sqlcmd gains: with `--extra-headers header --padding trim` it loads without editing.

Of 52 variants of a CSV file (line endings, encodings, delimiters, titles, scripts) and 22 of JSON Lines, none was misread. Nine gave a nonzero status and named the cause:
a padded key, an empty or missing key column, Markdown fences in both formats, and JSON with a comment, a trailing comma, an array or only carriage returns.
