# N14: `send` refused a table because of rows whose type no rule declared

State: fixed

**Found by** a tester of the clients, a model, with the commands.

**How it showed.** `NULL`, `12` beside `12.00`, or a text of 200 KB in an undeclared row made `send` exit with 2, though `check` took the file.

**Cause.** `send` guesses a declaration for such rows, and took every cell for a key. The checks of keys and of an event's size then applied as if the user had declared it.

**Fix.** A cell is guessed to be text, which a rule can still read as a key. A field that could make an event too large is left out of the guess.

**Test.** `RecordingTest`.

**Cost.** None.
