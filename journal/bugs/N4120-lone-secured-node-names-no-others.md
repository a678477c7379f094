# N4120: a secured node that is cut off names no other nodes

State: open

**Found by** a tester, which is a model, with `finds/promises/small_wrongs.py nodes`. Its control passed.
It showed in 3 of 3 runs. With the other nodes paused, `GET /v1/verdicts` gets 503 without `Slicewatch-Nodes` (P533).
So a new reader that has only this address cannot learn another.

**Cause,** from reading the code. `Revocations.awaitLease` refuses before `VerdictRoutes` can add the header.

**Proposed fix, not tried.** Add it to that refusal. A token that was revoked meanwhile would then learn the nodes' addresses.

**Test.** The script, which `finds/open.txt` lists.
