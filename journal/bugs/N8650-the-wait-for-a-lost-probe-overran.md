# N8650: after one lost probe, rules waited up to 0.2 s longer than the manual says

State: fixed

**Found by** a model that narrowed `SilentClientsTest` to the manual's 4.4 s. The test had allowed 4.68 s.

**Cause.** A connection in doubt was looked at every 0.2 s, so its wait ended at the first look after 4.4 s.

**Fix.** It is also looked at as that time ends. A post within the 4.4 s is a gap as before, and it costs one system call for each lost probe.

**Test.** `SilentClientsTest.oneLostProbeIsWaitedForAndIsNoGap` failed before, for four of its five round trips. `butItIsOneIfAPostFollows` now has a post at 4.4 s, so the wait is bounded from both sides.

**Limit.** The 2.4 s that the test allowed before [N6958](N6958-posts-behind-lost-packets-swap.md) cannot come back. Until its post is sent again, a client with one behind the cut shows a socket just what an idle client does. Those two cases have the same input until then.
