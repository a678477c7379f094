# N1325: the oracle refused the report of a miss that a stopped clock had dated

State: fixed

**Found by** seed 6000010172 of the simulator, which broke `NO_SILENT_MISS` at `f29c649f`.

**The oracle was wrong.** A source woke from a suspension at 12.57 s, when its clock read 2.32 s. It dropped an event, whose look-up had no match. The cluster reported that at 2.32 s, inside a `clock` gap.
The report stands for an hour's misses. The oracle looked for the event within 1 s of the true time, so it set the report aside, and then found none for a miss at 2.88 s.

**Fix.** A report may also have exactly the dropped event's reading as its time. The event must still have no match at that time.

**Test.** The seed.
