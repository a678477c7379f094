# N7018: plain rotation made gaps, once the log agent proved its files

State: fixed

**Found by** a model that attacked the fix of [N7400](N7400-log-agent-guesses-which-file-is-which.md), with real `logrotate`. It was in no release.

| How it showed | Cause | Fix |
|---|---|---|
| With `compress` and `delaycompress`, 9 gaps in 40 rotations of 20 logs | An archive that was renamed between the reading of its folder and of its attributes was missing from one listing, and so new to the next | An archive is known if any of the last four listings had it |
| Up to 1.5 s of new lines were left out, in a gap, at 3 or 4 rotations in 8 of `worker.1.log`, or of a log that Logback renames to `….tmp` | A rename to another family was taken for the start of an edit, whose lines may repeat. But `worker.1.log` and `worker.1.log.1` are of two families | A rename is a rotation if the names differ only in numbers and dates |

**Tests.** `LogFilesTest.anArchiveThatOneListingMissesIsNotNewToTheNext` and `aRenameThatOnlyAddsANumberOrADateLosesNoLine`.

**Cost.** An editor that keeps its backup as `app-1.log` now passes for a rotation, as one with `app.log.1` already did.
