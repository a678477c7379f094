# N3980: Emitters lock a dead spool that their tokens may not send

State: open

**Found by** a tester, which is a model, with `finds/connectors/limited_tokens_hold_a_dead_spool.py`. Its control passed.
**Late alerts after one kill of an application.** It failed in 2 of 2, but by chance: six alerts took 1.3 to 19.5 s,
three of them over 4 s. The control's took under 1 s.

**Cause,** from reading the code. `Adopter` holds the lock for 2 to 8 s after a refusal, and the next limited emitter then takes it.

**Proposed fix, not tried.** Let go at once, and pass that folder over.

**Test.** The script, which `finds/open.txt` lists.
