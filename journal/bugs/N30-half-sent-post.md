# N30: one client's half-sent post held up every posted type for 24 s

State: fixed

**Found by** a model that was asked to break the fix of [V8](V8-slow-posts.md), which caused it. No release has it.

**How it showed.** A client sent half of a post and went quiet. Another client's alerts came up to 24 s late, and 38 of its 40 violations were only suspects.

**Cause.** The node held its sweep for 10 s for the rest of the post, and then counted the post as turned away. So retries were awaited for as long again, and
whatever anyone posted meanwhile was a gap. I had thought only of the slow client's own events.

**Fix.** The sweep waits 3 s for an unfinished request, and then passes it without counting it as turned away. If the post does end later, it is dated from its first
byte, and is a gap for its own types.

A body that took over 1 s still made the lane await retries. The lane is now told how long the upload took, and gives such a post a gap of its own types and keys.

**Tests.** `ArrivalsTest.aPostThatNeverEndsIsSoonPassedAndTurnsNobodyAway`, `OwnTimesTest`.

**Cost.** A half-sent post still delays the alerts of types without times by up to 3 s, and a slow one by as long as it takes. So the tester's script still
fails its limit of 2 s, with 3.5 s and 2.1 s, though all 40 violations are now exact. Waiting less would make a post of 2 s late news, and so raise a false violation first.

**What that left.** That delay. With bodies that take 1.5 s, no violation is a suspect any more, but the slowest alert took just over the 2 s that the tester's script allows.

## Why no design can know

A post without times happened at its first byte, and its unread part may hold any type that is posted. So a half-sent post is a slow source of those types, which may meet a deadline that falls after that byte. Whether it will end cannot be known.
An alert within 2 s is then either a violation that may be false, or a suspect. Only a wait gives a conclusive one, as for any slow source. A model checked this much.

That the wait ends after 3 s, with violations that the post may yet withdraw, is a choice. Suspects until the connection ends would be safer, but anyone who reaches the port could then blind a rule.

## The end of it

That reasoning rested on dating a post from its first byte. It now [happens when it has arrived whole](../post-leases.md), so nobody waits for half of one.
`ArrivalsTest.aSlowPostArrivesWithItsLastByteAndNobodyWaitsForIt` tests that. The cost is that a slow upload counts as its events happening later.

That cost was a false violation, so [N2410](N2410-posts-without-times-during-fault.md) chose a wait of 1 s, and then suspects.
