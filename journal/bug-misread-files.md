# `load` and `import` exited 0 with wrong records

**Found by** a model-run tester. A `.gz` file of 0 bytes counted as empty, the second header of two concatenated CSV files became the record
`key` = `value`, and a value that began with a quote in an unquoted TSV file swallowed the rows up to the next quote. The two cases of
invalid UTF-16 were already refused.

**Cause.** Each input is also valid with another meaning, and the reader chose that silently.

**Fix.** Each fails with its file and line, and says how to get either meaning. That covers a header in another order, case or encoding
of the columns, a byte order mark inside the file, and `|` as the delimiter.

| Option | Why not |
| --- | --- |
| Skip a repeated header | It can be a record, and the second file can have its columns in another order. |
| Read TSV without quoting | Spreadsheets and the released documentation quote it. |
| Refuse every line break in a TSV field | Only a row whose first and last lines both have all fields is ambiguous. |

The first fix refused any row whose key and value were two column names. With `--key-column`, a model-run tester had it refuse `word,count,17` under the header
`word,next,count`. With ignored columns, a row is now a header only if it has both selected names, in any columns. A first version required them in their own columns, or every name;
another model-run tester then had `email,id,full_name` under `id,email,name` loaded as a record, and the later keys and values exchanged.

**Cost.** With ignored columns, a second header that has a new name in the key's or the value's column becomes a record. A CSV record that looks like a header needs JSON Lines. A TSV value with a line break and a later tab needs `--format csv`.

**Tests.** `TestAmbiguousRowIsRefusedWithItsLine`, `TestUnambiguousRowIsRead`, `TestEveryTruncationOfCompressedFileIsRefused`.
