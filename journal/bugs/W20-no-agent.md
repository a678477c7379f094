# W20: with no agent, `emit` said true for ever, and a clean trace was a violation

State: fixed

**Found by** a model that tried Slicewatch as a platform team would.

**Cause.** The cluster cannot wait for a source that it has never heard of, so only the emitter can tell. It logged one line after 5 s, in Python only if
another `emit` came then. A process that ended sooner said nothing, and there was nothing for a health check to read.

**Fix.** The emitter says so in `stats()`, in its log once a minute, and at `close()` and the exit. It does the same when it has lost its agent. With `cluster`,
it [sends by itself](../without-an-agent.md).

| Option | Outcome |
|---|---|
| `emit` returns false | Not built. False means dropped and a gap, but the event is in the spool and a later agent sends it |
| `close` waits for the agent's `watched` mark | Not built. Every short script would wait for a round trip to the cluster |
| **`close` reads the agent's last reading of the clock** | Chosen. An agent renews that file only while it reaches its cluster, and released agents write it too |

One limit of a warning a minute used to cover all kinds, so "no agent" could hide "dropping events". Each kind now has its own.

**Tests.** `ClientsInPodsTest.anEmitterThatNobodyAnswersSaysSo`, and its three tests named `withoutAnAgent…`.

**Cost.** `emit` counts, and reads two small files every 5 s.

**Limit.** A service that nobody hears of is still no gap in the cluster. It has to check `wait_until_watched`.
