# N42: voters that woke after a true override made the live side stand down

State: fixed

**Found by** a model that tried to break the fix of [L2](L2-parted-maps.md) on real processes. That fix caused it.

**How it showed.** Two voters were suspended, and overridden. They woke, and reached each other 3 s before the rest. The side with 400 newly accepted posts stood down, and the docs advised discarding it.

**Cause.** Only a recovery counted as having lost the majority, and two voters that wake need none.

**Fix.** A voter notes any 2.5 s without its leader or followers, by either of its clocks (`Lapses`), and as leader puts that in its next map. The live side then goes on, and `status` on both sides names the
other. The docs say to keep the side with the events.

That alone left two clusters running, and the finder's script still failed. So after a lapse of over 5 s a leader also commits nothing until it has heard every member that is up, or for 10 s. Voters that
are called within that time follow the override.

**Tests.** `PartedHistoriesTest.votersThatWereSuspended…` and `suspendedVotersThatWake…`.

**Cost.** One more map after a lapse. If most voters were out of touch for over 5 s, failovers wait about 1 s longer, and up to 10 s if a node is still missing. A leader whose wall clock jumps ahead waits as long.

**Left.** Voters that stay apart for longer do part, and need an operator. They cannot be told from a majority whose third node has died.

## Why no design can know

Two voters wake and hear nobody else. In one history the other nodes are dead or cut off, and these two must go on, as any majority must. In another the others were told to override them. The two have the same disks, clocks and messages in both.
It takes an operator's word that they are not running anywhere, and their running again all the same. What they then accept stays in their folders. Merging it would put events behind verdicts that the other side has already given.
