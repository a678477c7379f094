# N6056: posts that wait in a suspended node are dated late, with no gap

State: open

**Found by** a tester, which is a model, with seed 11640000121 `--without RESTORE`, at 24aa8fa6. No other of 2,000 new seeds showed it, and it was not tried on real processes.

**How it showed.** A node that had joined a second earlier was suspended for 1.23 s, with its monotonic clock stopped. Four events without times waited in its socket, and were dated up to 1.2 s late.
There was no `delayed` gap. One of them then lay in a window that it had not been in, which gave a false violation.

**Cause,** guessed. The node times a post by the clock that had stopped, and its silence was just under what the lane notices. The node does learn that its clock was corrected.

**Test.** The seed, which is excused in `seeds.csv`. A change to the product may give it a history without the bug.
