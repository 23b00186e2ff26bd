# Error messages printed passwords

**Symptom.** `import valkey://user:password@host` took the URL for a file name, and printed it.

| Other forms | Fix |
|---|---|
| Any flag printed a URL that it could not use | A URL with credentials is refused before the command runs, except as the source of `import` or as a key pattern |
| The argument parser quotes values, after splitting and escaping them | Its error comes from a second parse, of redacted arguments. Replacing text in the first error would miss the parts |
| `user:password@host` without a scheme | It may be a file name, so it is accepted, and redacted in the command's error |
| With an unescaped `/`, `?` or `#`, parts of the password became the port, the database or an option | Such a URL is refused, and no error of the URL parsers is shown |
| A source without `AUTH` echoes the arguments | They are cut from the error |
| `--user app:password`, `user add NAME PASSWORD`, an invalid `AWS_ENDPOINT_URL` | The errors omit the value |
| A password file as `--config` or as the input; a password in `cluster.toml` | Such a line is not quoted |

By reading, the server needed no change. The slow log has only command names, keys and error codes, and the audit log hides the name of an unknown user. Checkpoints store no URL.

**Limit.** A bare password that is passed as another argument, such as a file or node name, cannot be recognized.

**Tests.** `TestNoArgumentOfAnyCommandDisclosesURLPassword` covers every flag of the parser's model. Also `TestFailedCommandDisclosesNoPassword` and `TestStartOfPasswordIsNotUsedAsAddress`.
