# N8300: two copies that borrowed memory in stages turned each other away for ever

State: fixed

**Found by** a tester, which is a model, by reading the work on [sketches](../sketches.md). No release has it. It was shown with two inboxes in one process, and not on real nodes.

**How it showed.** Two copies on one node each had a busy key with a race, under bounds of 75 to 150 ms. Once both had waited for the node's room, neither judged anything more, though the room was empty.

**Cause.** A sieved pass borrows as it finds out what it needs, and each grant ended its place in the queue. So the first in the queue got its first stage, was refused the second because the other was now first, gave all back and went to the end. The other then did the same.

**Fix.** A claim that was served and then refused in one attempt stays first through its next attempt. Other passes still borrow side by side.

**What failed.** Asking at once for as much as had been refused. A pass that outgrows the room gives its loan back and borrows again to be sorted whole, and those two still alternated.

**Test.** `TwoBorrowersTest`. The random tests' `BusyRoom` could not show it, since its other borrower never waits.
