# N5057: a kill between an action and its `emit` gives a violation

State: open

**Found by** a tester, which is a model, that killed a service after its commit. The source closed with no gap, and the rule that expected the event failed.

**Cause.** Nothing is left of an event that was never emitted. A process that is killed just before its commit, and one that is killed just after, leave the same spool and have sent the same frames.
The violation is true of the first and false of the second, so no verdict can be right for both but a suspect. That takes a gap at every kill.

**Tried.** That gap, from the source's last promise to its adoption. In `SourceRegistry.close`, the ending `ADOPTED` called `gaps.unknownTail` first, unless the source acts once accepted. The gaps seen were 0.3 to 0.6 s long.
These are single runs of `bench --profile=churn --rate 5000 --sources 40 --warmup 5 --seconds 45 --seed 7`, on a few cores of a busy machine. It kills a source every 2 s, and loses a host at 20 s.

| | No gap | A gap at each kill |
|---|---|---|
| Violations | 809 | 572 |
| Suspects | 342 | 667 |
| `conclusive_share` | 0.716 | 0.494 |
| `fresh_conclusive_share`, of holds from well after the lost host | 1.0 | 0.645 |
| False or missing alerts | 0 | 0 |

A short gap is not a small one: it may hold the event of any instance that is open then, and it leaves running totals in doubt. With it, half of the true violations page nobody, and a third of those that a lost host does not touch.

**Why it is not in.** For that cost, and because it would end the promise that a kill with an agent makes no gap, which the benchmark and the fault check demand. It would also reach only Java.
The other clients need no `close()`, so their agent cannot tell a kill from an exit, and each script's end would be a gap.

A second model read the proof and the attempt, and found no way round them. All that a dead process leaves is its spool and its frames, and an action without its `emit` changes neither.

**Test.** `LostHostsTest.aKilledProcessMayHaveActedWithoutItsEvent` is expected to fail.

**Left.** All of it. [The emitter's page](../../docs/emitter.md#when-a-process-ends) points to an outbox. A gap for only the keys of an action that is under way needs the application to say so before it acts, as `actsOnceAccepted` does.
