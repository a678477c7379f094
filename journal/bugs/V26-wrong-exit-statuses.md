# V26: `check` read part of a gzip file, `alerts --from` skipped verdicts, and `rules test` failed a right test

State: fixed

**Found by** models' reviews of the engine and the server, reproduced with the commands.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `cat a.gz b` was checked only to the end of `a.gz`, with exit status 0 | The JDK's reader takes anything that is no gzip header for the end | Commons Compress, which refuses it | `TraceReaderTest.whatFollowsAGzipMemberIsReadOrRefused` |
| A cursor of another cluster printed nothing, and a follower skipped every new verdict | A cursor past the end was waited for | 400, once the log has confirmed its end | `TruthfulAnswersTest.aCursorPastTheEndIsRefused` |
| An `expect` with a message took the verdict that its neighbour needed | Expectations chose greedily | A maximum matching | `ScriptTest.anExpectationLeavesTheVerdictOnItsEdgeToTheOneThatNeedsIt` |

**Cost.** One more library, with the three that it needs. A gzip file with padding after its end is now refused.
