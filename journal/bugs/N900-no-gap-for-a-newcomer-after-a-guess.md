# N900: the oracle found no gap for a newcomer's dropped event, after a guess of the time

State: open

**Found by** seed 97002615 of the simulator at commit `0acafb6c`, when unasked acknowledgements gave it another history. Later histories of that seed pass.

**How it showed.** `NO_SILENT_MISS`. After outages in which the wall clocks jumped, the cluster went on 44 s behind the true time. A source that had started in the outage emitted an
event before its first reading, and the event was not accepted. The oracle looked for a gap at the true time, and found none.

**What was read, and not proved.** At the cluster's time for that moment, the source has a `dropped` gap and every type has a `clock` gap. So the oracle probably lacks the
mapping for an event that has no reading. No verdict was shown to be wrong.

**Test.** None that fails today. Check that commit out, and run `simulator/run --seed 97002615`.
