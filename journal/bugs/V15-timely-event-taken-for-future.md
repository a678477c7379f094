# V15: a waking node or emitter took a timely event for one from the future

State: fixed

**Found by** a model, with new simulator seeds.

| A false violation came when | Cause | Fix |
|---|---|---|
| A node woke from a suspension, and refused a post's true time | It ignored its own clock's error | A time that is ahead by less than that error gets backpressure |
| An emitter with its own times dropped an event for its tag | The drop had the time of the last promise, as exact | The lane logs it as refused, between that time and the present. Over 1 s, that is a gap for its type |

**Tests.** `PostToAWakingNodeTest`, `DropWithAMadeUpTimeTest`.

**Cost.** A waking node answers 429 until it has heard from the others.

An emitter with its own times also dropped an event without `at()` at that made-up time, as malformed. It now gives the lane the reason that marks such a time, so the gap's cause reads `future` (`BridgesTest`). Emitters of earlier releases still do not.
