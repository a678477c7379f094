# N3980: Emitters lock a dead spool that their tokens may not send

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/limited_tokens_hold_a_dead_spool.py`. Its control passed.
**Late alerts after one kill of an application.** It failed in 2 of 2, but by chance: six alerts took 1.3 to 19.5 s,
three of them over 4 s. The control's took under 1 s.

**Cause,** from reading the code. `Adopter` holds the lock for 2 to 8 s after a refusal, and the next limited emitter then takes it.

**Fix.** An adopter that is turned away lets go at once, and leaves that folder alone for 3 s. It still adopts others. It does try again, since its token may be replaced, or the refusal may have another cause.
Python and Node gave a copy back at the first refusal already.

**Test.** `ProcessTest.anAdopterThatIsTurnedAwayLetsGoAtOnce` fails without the fix. The script passes, with alerts after 0.6 to 0.8 s, and so does its control.

**Cost.** A lone adopter asks every 3 s, and not twice a second.
