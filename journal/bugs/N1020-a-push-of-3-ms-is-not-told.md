# N1020: a jump of 3 ms in the leader's every clock could go unreported

State: fixed

**Found by** `ClockJumpsTest.andSoIsOneOfUnder5Ms`, when another change gave it other round trips. With 91 seeds and jumps of 2 to 3.8 ms, two gave a false violation.

**Cause.** A follower tells the leader of a push of over 2 ms, which is what every deadline allows. It measured the push as the distance between its old interval and the new one. But its clock moves from the middle of
one to the middle of the other, which is a round trip and some drift further.

**Fix.** Once the intervals are apart, the push is what the clock moves by. All 91 then passed.

**Test.** That one, with 3,000 µs.
