# N1329: an origin with an unknown key left later matches open, though a sure one had replaced it

State: fixed

**Found by** seed 6000060896 of the simulator, at `ce39a53c`. It is needless doubt.

**Cause.** In a chain of look-ups, an origin's key can itself be looked up. If too many races leave that key open, the origin may match any key.
Such origins counted from the earliest time at which a gap could bear on the match. That includes the whole reach of the first look-up, here 12.75 s.

**Fix.** They count only from the last origin that surely has the asked key.

**Test.** `LookupScenariosTest.aSureOriginReplacesOneWhoseKeyIsUnknown`, and the seed.
