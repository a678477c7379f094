# N6100: a busy relay's heap grows to half of the machine's memory

State: fixed

**Found by** a model that timed each way in. At 50,000 OTLP records a second the receiver fell behind, and refused requests, while it used half of a core.

**How it showed.** Its heap was 15 GB after a minute, with 1,933 young collections and no full one. They took 48 of its 58 s.

**Cause.** `relay.options` gave `kafka`, `otlp` and `agent` the serial collector and a first heap of 48 MiB. On JDK 25 that collector resizes its nursery only at a full collection, and grows the old generation in place of having one.
A batch that waits for the cluster outlives a nursery of 16 MiB, so everything was promoted.

**Wrong guess.** That the million IDs which the receiver remembers had filled a small heap. Numbered records are not remembered at all.

**Fix.** The parallel collector, with two threads and a nursery of at most 384 MiB. In the same run the heap stayed at 262 MB, and collections took 0.5 s.

| Not used | Why |
|---|---|
| A first heap of 512 MiB | It kept up, but only moves the load at which this starts |
| G1 | The receiver's heap grew to 4 GB, and an idle agent took 20 MB more than with the parallel one |

**Test.** `RelayHeapTest`. Its child's heap reaches 4.4 GB with the old options, and 472 MB with the new.

**Cost.** An idle agent took 129 MB on 32 cores, against 97 MB for 0.3.0. That was measured once, and other changes lie between the two.
