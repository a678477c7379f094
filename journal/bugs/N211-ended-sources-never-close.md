# N211: an agent that was far from the cluster did not close ended jobs' sources

State: fixed

**Found by** a model that tested the clients on real processes. The fix of [V10](V10-sources-not-waited-for.md) caused it, and no release has it.

**How it showed.** A server forked 20 jobs a second, and its agent was 100 to 250 ms from the nodes. Up to 2,000 ended sources stayed open, the agent took 1.7 cores, and alerts were up to 7 s late.

**Cause.** A source closes only once the newcomers from before its end are watched. Each try took the present for that end, so with a new job every 50 ms it never caught up.

**Fix.** The end is the moment at which it was first seen.

The tester also saw that without credentials each call read the kernel's whole list of IPv6 connections, if the listener was an IPv4 one, as a tunnel's is. Both lists' listeners are now searched first.

**Test.** `ClientRelayTest.butNewcomersFromAfterTheEndDoNotKeepItOpen`, which failed before. **Cost.** None.
