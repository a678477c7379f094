# N5950: overlapping moves stopped the trimming of lanes

State: fixed

**Found by** a tester, which is a model. During a drain of 300 copies nothing was trimmed for 76 s, though no checkpoint was older than 7 s. The lane grew from under 200 MB to 1,395 MB.

**Cause.** A new copy has no checkpoint, so the controller pins the lanes for it, at offsets that its donors are known to have passed. It used the floor of the last trim, which includes the pins of other new copies.
While any move overlapped the next, each handed its pin on, and the floor stood still.

**Fix.** A copy is pinned at the least offsets of the copies that overlap its positions, since only those can give it a state.

**Test.** `LaneTrimmerTest`.

**Cost.** A walk over all copies for each new one, once.
