# N356: a voter that was drained while it was cut off left its troubles firing

State: fixed

**Found by** a model that followed the runbooks on real processes. The fix of [N220](N220-troubles-of-a-voter-that-was-cut-off.md) had missed it.

**How it showed.** 45 s after the cut had healed, 12 alerts still fired in Alertmanager, and a webhook's last list had the same troubles.

**Cause.** The node's first map after healing stopped its courier, with no last word.

**Fix.** Its courier goes on, and sends one empty list. A drained node cannot know the true list, so the leader repeats its own to a webhook every 5 minutes. At first it repeated none that was empty, which left the old list standing if the node was stopped before the cut healed.

**Test.** `TroubleWatchTest.oneThatWasDrainedEndsItsTroublesOnce`, and `CouriersTest`. `WebhookTest` has the repeat.

**Cost.** If other troubles last then, a webhook's list lacks them for up to 5 minutes.
