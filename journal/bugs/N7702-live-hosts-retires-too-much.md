# N7702: `sources retire --live-hosts` retired bridges, and sources of listed places

State: fixed

**Found by** a tester, which is a model, on real processes.

**How it showed.** A Java bridge paused, and was retired 4 s later since its host was gone. Rules no longer waited for its successor, whose backlog was late, and a violation was raised and withdrawn.
An emitter with `SLICEWATCH_PLACE=prod/n1` that had stalled for 4 s was retired though the file listed `prod/n1`.

**Cause.** `--host` and `--live-hosts` each had a condition of their own, and only the first spared bridges. Both compared whole hosts, and a place's host ends with a boot ID.

**Fix.** One condition serves both. A place names each of its pods and boots. A node's bare name spares its sources, but retires none, since a plain host may be called the same.
A plain prefix was not used: a host called `prod` would have retired the cluster `prod`.

**Test.** `LostHostsTest.norIsABridgeRetiredBecauseItsHostIsNotListed`, which failed before, and `aHostIsAlsoNamedByItsPlace`.

**Cost.** A bridge whose host is gone for good must be retired by name.
