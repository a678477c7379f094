# N1320: one copy called a step a violation and another a suspect, by what other rules had computed

State: fixed

**Found by** seed 5181000294 of the simulator, which broke `SAME_VERDICT_EVERYWHERE` at `4f778539`. The violation was true, and the suspect needless.

**Cause.** Rules share one `Frame`, in which each variable has a number and a text. Loading a text left the number as the last rule had set it.
`Margins` shifts all of an instance's numbers to see whether racing events may overflow. A large leftover overflowed, so the step was a suspect. A copy that replayed the log in larger pieces had another leftover.

**Wrong guess.** An event that a tag had lifted by 0.4 s races with the step, so the replay seemed to have judged without it. Printing each copy's slice showed that both had it.

**Fix.** Loading a text sets its number to 0.

**Test.** `FrameTest`, and the seed. Three scripted traces with two rules did not leave the number in place at the right moment.
