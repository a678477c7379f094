# L28: a clean exit of a busy Java service lost events and left sources open

State: fixed

**Found by** a model testing the emitters on real processes.

**How it showed.** SIGTERM on a service with 8 busy threads gave 38 false violations in 6 exits, with no gap, where SIGKILL gave none. With no
adopter, each thread left a source open for good, and so did a stopped `send`. An event from the application's own hook was stamped after a wait of
up to 5 s for the cluster. A bridge's `CLOSED` or `UNDECLARED` event was a gap at the present, and not at its own time.

**Cause.** Our hook closed the source while the application's hooks and threads still ran. Each later event opened a source of its own, and waited
for its welcome before it was written. The JVM halted in those waits.

**Fix.** Sources stay open until the application's hooks are done (`LastHook`). From then on a thread that emits is stopped after its event is
in the spool, so busy threads come to rest before the close. An event that still finds its source closed goes to one shared successor, without a wait,
and the hook closes that too. After three rounds a successor no longer contacts the cluster, and is left for an adopter. Second sources
of a bridge have own times, and all are closed at exit even with `closeOnExit(false)`.

Java has no way to run after the other hooks. These were dropped on paper:

| Option | Why not |
|---|---|
| Only flush, and let an adopter close | Without one, every exit is a gap for good |
| One successor, opened before the close | Nothing closes it, since nobody knows when the JVM halts |
| Guess which threads are hooks, by their age | A young worker would hold up the exit, and an old hook be missed |
| Have the lane close a source when its socket ends | A proxy's end looks the same |

So `LastHook` holds the monitor of `java.io.DeleteOnExitHook`, which the exiting thread takes after the hooks. That is a detail of the JDK, the same in 17 and 25.
If it changes, the exit is like a kill after a flush, and `ProcessTest` fails.

**Wrong guess.** A hook that calls `deleteOnExit` needs that monitor. Letting go of it for 1 ms was enough for the hook to end and the JVM to halt,
in the first test. It is now taken back as soon as the caller has it.

**Tests.** `ProcessTest.anExitWithBusyThreadsLosesNoEventAndLeavesNoSourceOpen`, `anEventFromTheApplicationsOwnShutdownHookIsNotLost`, `StrayEventsTest`.

**Cost.** One more volatile read in `emit`. The close now follows the application's hooks. A hook that ends in `Runtime.halt` leaves the source to an
adopter, as a kill does. See [N52](N52-exit-hook.md), and N50 and N56, which this fix caused.

A bridge's second source first closed after 1 s, since nobody made its promises. So *every* event of an undeclared type was late, and each gave a false violation that was then withdrawn. That source now stays open, and promises
what the bridge does. `LaggingBridgeTest.laterCapturesAreWaitedFor` had 13 violations before. `StrayEventsTest`'s case demanded the close after 1 s, and now demands the promises and a close with the bridge.

**The first events of such a type** still gave a violation that was then withdrawn, even if the bridge relayed the hold and its capture in one instant. A late event was placed after its own type's frontier, which nothing had held.
The rule was still waiting for the bridge's holds, and so passed the deadline before it reached that place.

The lane now places such a drop as early as the rules that use its type allow (`RuleFrontiers`). That depends only on its log and the rules, so twins agree. The second source joins the bridge's lane, and the bridge sends nothing while one of
its late drops is unanswered, for at most 2 s after a type's first. Other late events keep their places. `LaggingBridgeTest.noViolationIsReportedAtAll` failed before, as did the tester's script. `StrayEventsTest.aBridgeSendsNothingPastALateStrayUntilTheLaneHasIt` has the order.

| Weighed | Why not |
|---|---|
| A gap of every type, in the bridge's own spool | A type that no rule uses would put all the bridge's rules in doubt |
| The type's frontier goes back | The scout has relied on it, and an accepted event withdraws nothing |
| Each shard places the drop by its own progress | Twins would differ |

**The rest** was that the violation was still reported and then withdrawn in these cases:

- The bridge sent the hold before it relayed the capture, and the deadline had passed. The run is the same up to then as one with no capture, and a violation that an overdue source cannot change must come on time.
- Another rule uses the type, and has not been waiting. An event has one place for all rules.
- The drops are a mass loss, or come over 2 s after the first, or the bridge dies before they are sent. So too if its lane takes no new source, or a rule is being changed.

Only waiting for the type beforehand mends these. A bridge that declares no types, or says `mayRelayAnyType()`, is now waited for on all ([W16](W16-redeployed-bridge.md)).
For one that lists its types, the first event of another is a newcomer's, which is a stated limit. The test of the second case was marked as expected to fail, and
did, but only because it applied its rule before the cluster was up. It is now `LaggingBridgeTest.aBridgeThatMayRelayAnyTypeIsWaitedForOnAll`.
