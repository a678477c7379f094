# N8608: a log that was appended to its rotated file counted twice

State: fixed

**Found by** a tester, which is a model, on real processes.

**How it showed.** A job rotated with `cat app.log >> app.log.DATE; : > app.log`. Its second run gave 9 false violations of `at most once`, and 21 suspects, for 60 orders.

**Cause.** Copies were sought only by a file's first event. Here the copy starts in the middle of a file that is already followed.

**Fix.** Each event that is read from a rotated file is compared with the first events of its family. A match doubts the family, so what may be a repeat is left out, in a gap if it is recent.
If the rotated file is read before the log, the log's first event is sought in it as far back as its time, where the search had stopped after 1 MiB.

**Test.** `LogFilesTest.aLogThatIsAppendedToItsRotatedFileCountsOnce`, of which three cases failed before. `LogFaultsPropertyTest` has the fault too.

**Cost.** One hash for each event of a file with a rotated name.

**Left.** Appending only a log's last lines to a file that is already followed is not noticed. That is two logs with the same events, which the manual's statements exclude.
