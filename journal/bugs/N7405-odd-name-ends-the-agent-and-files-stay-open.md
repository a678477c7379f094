# N7405: a file's name ends the agent, and finished files stay open

State: fixed

**Found by** testers, which are models, on a32f0e7a.

**How it showed.** With a `LANG` that is not installed, `résumé.txt` in a watched folder ended the agent at every start. All 50 idle rotated files stayed open, and every mark was written with each batch.

**Cause.** Paths were made again from their decoded names, and the launcher mended only the locales `C` and `POSIX`. Only a deleted file was ever closed.

**Fix.** Paths are kept as bytes (`PathText`), and the launcher asks `locale charmap`. A rotated file that has been idle for 5 minutes is closed, and opened again if a listing shows a change. A deleted one is closed as soon as
it has no writer. Marks at rest have a file of their own, which is written only when they change: with 3,000 rotated files, a batch writes 1.9 KB where the first version of this fix wrote 3.9 MB.

**Test.** `LogFilesTest#neitherALoopOfLinksNorANameInAnotherEncodingStopsAnything`, `#anIdleRotatedFileIsClosedAndMayBeCompressedUnseen` and `#theMarksOfIdleRotatedFilesAreNotWrittenWithEachBatch`.

**Cost.** The launcher runs `locale` once.
