# N2970: without an agent, workers that a pool kills lose their unsent events

State: open

**Found by** a model that audited the documented limits.

**How it shows.** `multiprocessing.Pool`, `socketserver` and Node's `process.exit()` end their workers with no exit handler. What a worker had not sent is lost. Its source goes silent, which is a gap until it is retired.

**Cause.** Without an agent, the buffer is in the worker's memory.

**Options,** weighed on paper. None is built.

| Option | |
|---|---|
| Have a worker's `emit` wait for the cluster | It would block the application for a whole outage |
| Handle SIGTERM in workers | It takes a signal from the application, and does not help with `os._exit` or Node |
| Write a worker's buffer to the spool folder too, for another emitter to send | The likely fix. Each line needs its position and the reading before it. Node needs a sign of life other than the process ID, since a worker thread shares that |

**Test.** `ClientSettingsTest.aPoolsEndLosesNoEventOfItsWorkers`, which is expected to fail.
