# N900: the oracle found no gap for a newcomer's dropped event, after a guess of the time

State: fixed

**Found by** seed 97002615 of the simulator at commit `0acafb6c`, when unasked acknowledgements gave it another history. Later histories of that seed pass.

**How it showed.** `NO_SILENT_MISS`. After outages in which the wall clocks jumped, the cluster went on 44 s behind the true time. A source that had started in the outage emitted an
event before its first reading, and the event was not accepted. The oracle looked for a gap at the true time, and found none.

**The oracle was wrong.** The seed was run again at that commit, with these times printed, in seconds:

| | True time | Cluster time |
|---|---|---|
| The guess | 648.7860 | 604.7312 |
| The lost event | 648.8756 | 604.8208, counted from the guess |
| An accepted event of the same source and instant | 648.8756 | 604.8210, its stamp |
| The source's first contact | 649.0794 | |

The cluster had reported the lost event by its key, as a suspect at 604.8210, inside a `dropped` gap of its source. The rule in question reported that gap too.

**Cause.** The oracle converts true time by the last accepted event that it trusts, and that was from before the guess. It counted from the guess only for a newcomer's events from before the guess,
and not for those between the guess and the first contact.

**Fix.** `History.timeByGuessNs` covers all of a newcomer's events up to its first contact. The gap must still be of that source and within 1 s of that time.
With that one change the seed passes at `0acafb6c`, with every other check.

That fix was looser than it had to be: it accepted the gap at either time. It has been taken back. The guess is now a point of the oracle's scale, so such an event has one time, the cluster's.

**Test.** `TenantHistoryTest`, which has the run's times, and failed before.
