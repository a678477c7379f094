# N1326: the simulator demanded two zones in the moment in which a second one returned

State: fixed

**Found by** seed 6000020000 of the simulator, which broke `SYNCED_ON_TWO_DISKS` at `eedbdbb8`.

**The check was wrong.** One zone was down and another drained, so a lane went on with two machines of the third, as documented. The check ran 0.2 s after the first zone was back, and asked whether the pair could be chosen now.

**Fix.** Each sampled commit must be on two machines, and in two zones unless its log got its holders while only one was up, or within 10 s of that. The recovery is now complete only once every log is in two zones again, which nothing checked before.

**Test.** The seed.
