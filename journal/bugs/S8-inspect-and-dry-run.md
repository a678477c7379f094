# S8: `inspect` hid instances after an edit, `--dry-run` was wrong about the past, and undeclared events were late

State: fixed

**Found by** a model that changed rules on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After a rollback, an old instance stood in for the new one | Instances were told apart by their text's hash, which a rollback repeats | By the version's index. Old ones say `old_text` |
| After a change of `per`, old instances could not be asked for | The newest version's complaint won | It counts only if no running version has those parameters |
| After a restart, `--dry-run` said that a new rule had no past | It used counts of the lanes' present terms | It asks for the lanes' first uses, and works the past out as the real change does |
| An undeclared event with an old time got 422 | It was judged late like any other | It is not reported as refused |

**Tests.** Three cases of `TruthfulAnswersTest`.

**Cost.** `--dry-run` now fails while a lane does not answer, where it used to guess.
