# N7022: a client's first stated wait of half a second to a second is a gap for its own keys

State: open

**Found by** the models that read the fix of [N7500](N7500-stated-wait-doubts-every-type.md) a second time. 0.4.0 promised that a wait under 1 s makes no gap, and made one for every key.

**Cause.** The lanes trail the clock by 600 ms, until a client has stated a wait. The first such post can reach behind what has been judged, and is logged as partly late.

**No fix has been built.** Trailing by another half second from the start would end it, and delay every alert on a posted type by as much. [The journal](../stated-waits.md) has the options.

**Test.** `StatedWaitsTest.aClientsFirstShortWaitIsNoGap`, which is expected to fail.
