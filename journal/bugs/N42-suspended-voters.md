# N42: voters that woke after a true override made the live side stand down

State: fixed

**Found by** a model that tried to break the fix of [L2](L2-parted-maps.md) on real processes. That fix caused it.

**How it showed.** Two voters were suspended, and overridden. They woke, and reached each other 3 s before the rest. The side with 400 newly accepted posts stood down, and the docs advised discarding it.

**Cause.** Only a recovery counted as having lost the majority, and two voters that wake need none.

**Fix.** A voter notes any 2.5 s without its leader or followers, by either of its clocks (`Lapses`), and as leader puts that in its next map. The live side then goes on, and `status` on both sides names the
other. The docs say to keep the side with the events.

**Test.** `PartedHistoriesTest.votersThatWereSuspended…`.

**Cost.** One more map after such a lapse.

**Left.** The two sides have still parted, and need an operator. Having woken voters listen first would only move the window, and would delay every failover after a stall. A suspended voter breaks the
override's promise as a running one does.
