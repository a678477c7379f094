# N156: a newcomer's event that only reads failed, though its bound reached back before the step that it failed on

State: fixed

**Found by** the simulator, in one of 3,800 new seeds.

**How it showed.** A posted hold truly came 80 ms before a close, and was stamped 480 ms after it, with a bound that covers that. It was a violation of "no hold on a closed account".

**Cause.** Nobody waited for its source, so the close had been judged, and the race was not seen. [N4](N4-bound-reaches-judged-time.md) logs such an event as late too. But a late event that changes no
instance leaves its binding exact, so the accepted one was judged at its stamp.

**Fix.** The late record has a known incarnation, the event's sequence number, and a place inside the event's bound. So it is always among the events that the search for races is shown. A failure of an event that
changes nothing is a suspect if it has such a record (`races.PartlyLate`), unless no event of the rule changes anything. A late reader now goes to every shard of its key, and the scout leaves such a failure to the engine.
Nothing is stored for this.

**Rejected.** Keeping the violation if the row has stood since before the bound. The row may stand in the trace's order alone: an earlier race leaves the account closed or not, and a second `close`, which the
row ignores, settles that inside the bound. Nothing remembers a settled race.

**Tests.** `PartlyLateReaderTest`, and seed 82001671.

**Cost.** Such an event's true violation is a suspect, as that of one which changes an instance already was.
