# N2413: `check` misread three kinds of table without a word

State: fixed

**Found by** a model that tested files, with `finds/http/check_misreads_tables_silently.py`.

| The table | Cause | Fix |
|---|---|---|
| A TSV with no quoting, where one value starts with `"` and a later one ends with it. The rows between vanished | That is a legal quoted cell | It is an error if a line of the cell has a row's number of cells, with a time in the time's column. So is a quoted tab in a row that is short of cells |
| `\N` or `NULL` in a text field counted as a value | Only keys were checked | An error for text that is read, and for the source, unless it is in quotes or `--exact-keys` is given |
| A file that was cut off in its last row gave half a key | Rows may be short of cells | A short last row with no line break is an error. A cut inside the very last cell looks like a whole file, so that gets a note |

Two simpler tests for the first lost. Counting tabs would refuse stack traces. Looking for a declared type would miss a row that is merged with an undeclared one.
Reading `\N` as no value would be a guess about users' text.

The first try also stopped `send` at a `NULL` in an undeclared row, whose fields it guesses. Such a column is now left out of the guess.

**Tests.** In `SavedFilesTest`: `aStrayQuoteInAnExportWithNoQuotingIsRefused`, `anExportsMarkForNoValueIsTextOnlyInQuotes` and `aTableThatIsCutOffInItsLastRowIsRefusedOrNoted`.

**Cost.** A table that quotes rows of its own layout inside a cell must be given as JSON.
