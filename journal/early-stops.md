# Stopping a removed rule before its removal

**Problem.** A change takes effect at an event time, and a rule runs up to there. With 2,000 keys and `after 1ms`, each second of that is two million verdicts, so a rule that was removed after 15 s ran for minutes
([W3](bugs/W3-runaway-rule.md)). It has to stop where it is. But where it is differs between twins, and a gap's verdict must mean the same from both and from a replay.

Only the last option was built. The others fell to the argument given.

| Option | Why not |
|---|---|
| Each copy abandons the rule when it hears of the removal, as it does when memory is full | Every copy and every replay reports another gap. An abandoned rule also hears no late news, so its violations could not be withdrawn |
| The node that takes the request asks the shards, and puts the stop into the removal | It misses a rule that runs away just afterwards, such as one that was waiting for a source |
| **Copies report a removed rule that is still in a storm, and the controller makes a second change with the earliest of their cuts** | Chosen. It takes a report, a round of the controller and a change: up to about 4 s |

The stop is simply the version's `untilNs`, which now lies in the past. Routes, timers, doubts and late news already knew what to do after that time, and a replay ends exactly there. Only a rule in a storm is
stopped so. One that is behind for any other reason still gives its verdicts.

Three things follow from a stop that copies may have passed:

- They may have given verdicts beyond it. Those are true, lie inside the gap, and can still be withdrawn.
- Twins compare no digests from before the removal once they know of the stop.
- A replay gets no event from after the stop, so it could miss a race with one and call a suspect a violation. The gap therefore starts two largest error bounds earlier, and `EarlyStops` drops the failures in it.

`EarlyStopsTest` gives random engines the stop at a random moment, in the middle of interrupted steps, under gaps, splits and merges. It passed 2,000 seeds.

On three real nodes, two runaways with 30,000 keys each were removed after a minute. One of them gave no verdicts at all. The removal took 0.7 s, and their instances were gone 3 s later. A copy that was further behind reported
after the first decision, so the stop was moved once more, which gave a second, wider gap. The log was capped at 32 MiB, and the failing rule's gap was not in it at the end, presumably because that rule's waiting verdicts came after it.

**A wrong guess.** The simulated test first held the rule back by losing its large batches. It ran out of heap three times: a copy on the log's own node loses no message, and ran free at two million verdicts a second.
