# N207: sources that had gone still made a healthy cluster refuse events, if they came fast enough

State: fixed

**Found by** a model that tried to break the [fix of N163](N163-gone-sources-fill-the-budget.md).

**How it showed.** Each event had a source name of its own, of 300 bytes, at 8,000 a second. No instance outlived its post. After 26 s, nodes of 1g refused all events for over a minute.

**Cause.** A new table had no limit for its first 30 s, so that the connected sources could turn up in it. One that filled the budget in that time then got a limit above its size.

**Fix.** The limit that guards the budget is set as soon as every copy has moved. Only the lower one, which keeps the table small, waits for the 30 s.

**Test.** `SourceTablesTest.alsoIfTheyWouldFillItBeforeANewTableHasSettled`, which failed before. **Cost.** Under such a load a node reloads its copies every few checkpoints.
