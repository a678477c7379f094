# N2413: `check` misreads three kinds of table without a word

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/http/check_misreads_tables_silently.py`. This is its account. No fix has been merged.

Plain use. `check_misreads_tables_silently.py CASE`, each 3 of 3. The causes are read.

| Case | What happens | Cause, and fix |
|---|---|---|
| `quote` | Missing alert. In a TSV with no quoting, as databases export it, an unread cell starts with `"` and a later one ends with it. The rows between vanish | `TableFormat.quotedCell`. Note or refuse a cell that spans lines which look like rows |
| `null` | Missing alert. `\N` or `NULL` in an optional text field counts as present. Keys are guarded against this | Only `TableKeys` looks. Check optional fields too |
| `short` | False alert. A file that is cut off inside its last row is taken, with half a key | `TableFormat.row` allows too few cells. Refuse that, at least in a last row with no line break |
