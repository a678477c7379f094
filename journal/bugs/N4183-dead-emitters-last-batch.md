# N4183: a dead emitter's last batch made its adopter discard the rest

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/dead_emitters_last_batch_spoils_its_copy.py`. Without an agent, 100 unsent events of a killed emitter were lost, as a gap, in Python and in Node.

**Cause.** The dead one's last batch arrived after the adopter had asked for the position. The adopter took any other position than its own for a restored lane, even a higher one.

**Fix.** At a higher position it gives the copy back, and starts again at its next batch. Had the late batch held just the same events, the adopter's would have passed for a repeat, and its close would not have counted.
So an adopter now closes in a batch without events, which repeats any drops. The agent already worked that way.

**Test.** `ClientSettingsTest`'s `batch_that_outlives_its_process` failed before, in both languages. Both cases of the script pass, and their controls. The case of equal batches has no test of its own.

**Cost.** One more request for each adoption. A dead emitter's drops may be reported more than once.
