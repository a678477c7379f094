# N1324: a window's reader seemed to race with a parent's event of its own source

State: fixed

**Found by** seed 6000010586 of the simulator, at `f29c649f`. A failure of every order was only a suspect.

**Cause.** A failure is a suspect if a later event that reads a window may have come before it. A parent's event has no place in the child's windows, so it was treated like a deadline, which has no source.

**Fix.** Readers from that event's own source are left out.

**Test.** `WindowScenariosTest.aReaderDoesNotOvertakeAParentsEventOfItsOwnSource`, and the seed.

**Left.** A tag on the reader does not settle that race.
