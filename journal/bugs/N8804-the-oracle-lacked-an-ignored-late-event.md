# N8804: the oracle lacked a partly late event whose `if` does not hold

State: fixed

**Found by** seed 15600000043, which broke `WITHDRAWALS_HAVE_EVIDENCE`.

**How it showed.** A post that had waited 160 ms was accepted and partly late, and a violation of the same key was withdrawn. The oracle knew no such event.

**Cause.** The oracle was wrong. The event's declaration had an `if` that did not hold, so the witness had no violation for it, and it was left out of the trace. But the record that says "partly late" has only keys,
and the cluster cannot test the `if` on it. The oracle already allowed that for a lost event.

**Fix.** Such an event is in the trace as an accepted one, if its client stated a wait and the witness has a `late` suspect for it. It then excuses what any other event that has waited does.
Counting it as lost was simpler, and would have excused every later miss of its slice. A violation of the witness for it still fails the run.

**Test.** The seed.
