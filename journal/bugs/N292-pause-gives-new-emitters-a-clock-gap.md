# N292: after a pause of most nodes, a new emitter had a `clock` gap

State: fixed

**Found by** a model that tested real processes. No release had it.

**How it showed.** Three nodes were stopped for 4 s. Of 18 emitters that started meanwhile, 10 stamped their first events 2 s early, which made a gap.

**Cause.** Since the fix of [N1](N1-leaders-clock-jumps-ahead.md), a node whose pause nobody has borne out widens the early end of its readings. A new emitter has no other readings, and took the middle of those.

**Fix.** Such a node's directory hangs up, so the emitter asks again, and `GET /v1/time` waits. Both end when another node bears the pause out, or after 1.2 s.

**Test.** `ClockJumpsTest.anEmitterThatStartsDuringAPauseOfEveryNodeGetsTheTrueTime`. The wait of `/v1/time` has no test.

**Cost.** A first contact just after a node's pause takes up to 0.2 s longer, or 1.2 s if no other node runs.
