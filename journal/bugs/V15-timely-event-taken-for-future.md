# V15: a waking node or emitter took a timely event for one from the future

State: partly fixed

**Found by** a model, with new simulator seeds.

| A false violation came when | Cause | Fix |
|---|---|---|
| A node woke from a suspension, and refused a post's true time | It ignored its own clock's error | A time that is ahead by less than that error gets backpressure |
| An emitter with its own times dropped an event for its tag | The drop had the time of the last promise, as exact | The lane logs it as refused, between that time and the present. Over 1 s, that is a gap for its type |

**Tests.** `PostToAWakingNodeTest`, `DropWithAMadeUpTimeTest`.

**Cost.** A waking node answers 429 until it has heard from the others.

**Left.** From reading: an emitter with its own times that is given an event without `at()` drops it at the same made-up time. The lane cannot tell that from a drop for a wrong field, whose time is right.
