# N70: a Python source kept its first agent's host, so `--live-hosts` retired it

State: fixed

**Found by** a model that was asked to break the fix of V34. Release baf7057 has V34, which is worse.

**How it showed.** A service ran on while its agent was replaced by one with another host name, as a new container has. When that agent stalled, `sources retire --live-hosts`
retired the source, though the list had the new name. Four false violations followed, and were withdrawn.

**Cause.** Each batch names its agent's host, but the lane kept the one from the source's first contact.

**Fix.** The lane logs a new host when a batch brings one.

**Test.** `OwnTimesTest.aLogHasTheHostOfItsLatestAgent`.

**Cost.** One more kind of note in version 4 of a lane's entry.
