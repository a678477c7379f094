# N13: a Kafka backlog that spanned a broker's restart was not judged in full

State: fixed

**Found by** a model, testing real processes.

**How it showed.** The broker and the command were down for 10 s. Two producers then flushed one after the other, and 500 timely captures were late.

**Cause.** Records' times promised for those after them, also in a stretch that nobody had watched. The first producer's records promised away the whole outage.

**Fix.** Records promise only from the end that the first look after a break found. A new command also gives producers 5 s if the leader's epoch has changed since the last record.

A relay that is turned away must then not hold the lane's common frontier, or the lane would never admit the rest of its backlog.

**Tests.** `PartitionProgressTest`.

**Cost.** A backlog from an unwatched time is judged only once all of it is read.
