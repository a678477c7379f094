# N9004: a late first line of a new numbered log was passed over, and withdrew nothing

State: fixed

**Found by** a tester, which is a model, by reading the fix of [N7020](N7020-a-numbered-log-is-taken-for-a-copy.md).

**Cause.** If `app.1.log` began with an event from before the promise, it was taken for a copy of `app.log` with no search, since an edited copy cannot be found by its bytes.

**Fix.** An edit keeps a line's time, so the log is searched for an event of that very time. If it has none, the line is relayed, and is late as in any other file.

**Test.** `UnseenLogsTest.aLateFirstLineOfANumberedLogIsRelayed`. `anEditedCopyOfOldLinesIsNot` guards against relaying a copy.

**Left.** If the log has an event of that time, as a busy one with milliseconds will, the two cannot be told apart, and the line is passed over. It has broken `--max-delay` in any case.
