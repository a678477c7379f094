# Closing emitters after the application's shutdown hooks

A source must stay open until the application's hooks have ended, since they may emit ([L28](bugs/L28-exit-loses-events.md)). Java cannot order its hooks.

`LastHook` holds the monitor of `java.io.DeleteOnExitHook`, which the exiting thread takes after the hooks. That is exact. But it is a private lock of the JDK in
other people's processes, and it slows their `deleteOnExit` ([N52](bugs/N52-exit-hook.md)).

A design without the lock was built, and taken out again, since it gave false violations ([N1470](bugs/N1470-virtual-hook-is-late.md)). Commit c4b2a445 has its code. The rest of this page is about it.

## The design without a lock

`LastHook` is an ordinary hook, and takes no monitor but its own. The exiting thread starts the hooks one after another, and joins them in the same order.

- **Earlier hooks** have ended once it joins this one. `join` waits on the thread's monitor, so the hook notifies its own monitor and sees whether the exiting thread blocks.
- **Later hooks** are the threads that were made before this one's `start`, by their IDs, and began to run between that and the first `join`. `start` waits 20 ms in between, so that a worker
  which was being started just then is not taken for a hook.

This still rests on the order of those two loops, which is the same in JDK 17 and 25. `ProcessTest.theSourceStaysOpenUntilEveryHookHasEnded` guards it. After five minutes the hook gives up, and the exit is like a kill after a flush.

| Dropped on paper | Why |
|---|---|
| Read `ApplicationShutdownHooks.hooks` | It needs `--add-opens` or `Unsafe` |
| Ask `ThreadMXBean` whom the exiting thread joins | It needs `java.management`, and knows nothing of an exit from a virtual thread |
| Add many hooks, so that one is probably last | Only probably |
| Make threads until one's identity hash puts it last | It rests on the layout of `IdentityHashMap`, and a collision puts it first |

## What it costs

A later hook on a **virtual thread** cannot be seen, so the source may close while it runs. Threads that emit are stopped for the halt, which would then never come. So after a second they go on, and
each `emit` opens, delivers and closes a source before it returns. No rule waits for such a source, so a violation that its event would have averted can be reported and then withdrawn.

Several copies of the library in one JVM now close in turn, and not side by side.

## Measured

Each process had four threads that emitted without end, and three hooks that emitted after 200 to 400 ms. There were 15 exits of each kind on each JDK, on two busy cores, against `FakeNode`, with no adopter.

| Exit | JDK | Events | Not delivered | Closed early | Left open |
|---|---|---|---|---|---|
| `main` returns, `System.exit`, SIGTERM | 17 and 25 | 431,725 | 0 | 0 of 90 | 0 |
| `System.exit` on a virtual thread | 25 | 77,397 | 0 | 0 of 15 | 0 |
| Hooks on virtual threads | 25 | 53,102 | 6 | 6 of 15 | 0 |

None of the six was a hook's. In 15 more such exits, 14 events were not delivered, each a busy thread's last, and one source was left open for an adopter. The JVM halts in those threads' `emit`.
