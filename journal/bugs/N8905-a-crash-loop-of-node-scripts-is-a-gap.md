# N8905: the events of Node scripts that keep dying in an outage are `clock` gaps

State: open

**Found by** a tester, which is a model, that tried the fix of [N8507](N8507-a-dead-scripts-watch-dies-with-it.md) on real nodes. It showed in two runs of two.

**How it showed.** A new Node script with no agent started every 3 s through an outage of 20 s. Seven of 14 true violations were suspects. Python, and a single Node successor, were exact.

**Cause.** The emitter that sends a dead one's copy counts that one's watch for slews, and its own. It does not count those of the processes that lived and died between them, and allows a tenth of that time.

**No fix has been tried.** Each `watch` file would also need its start, and the sender would have to read them all before it removes any copy. It errs only towards doubt, as 0.4.0 did in more cases.

**Test.** `ClientSettingsTest.nodeCountsTheWatchesOfAllProcessesInACrashLoop` is expected to fail.
