# N2970: without an agent, workers that a pool kills lose their unsent events

State: fixed

**Found by** a model that audited the documented limits.

**How it shows.** `multiprocessing.Pool`, `socketserver` and Node's `process.exit()` end their workers with no exit handler. What a worker had not sent is lost. Its source goes silent, which is a gap until it is retired.

**Cause.** Without an agent, the buffer is in the worker's memory.

**Fix.** An emitter without an agent also writes each event to a copy in the spool folder. Any other such emitter takes over a dead one's copy, asks the lane for its position, sends the rest and closes the source.
It does so before each of its own batches, and so before its close. Main processes have copies too, since SIGTERM ends them alike.

The copy has a reading of the clock from before its oldest unsent event, so bounds cover a suspension. Its name has the thread's ID, since a Node worker can end before its process.
A copy that lacks an event is marked through a descriptor that is already open, and removed. Closing a source from it would hide the loss.

| Weighed | Why not |
|---|---|
| Have a worker's `emit` wait for the cluster | It would block the application for a whole outage |
| Handle SIGTERM in workers | It takes a signal from the application, and does not help with `os._exit` or Node |
| A sending process beside each worker | An interpreter's memory for each, and it dies with its container too |

**Test.** `ClientSettingsTest.aPoolsEndLosesNoEventOfItsWorkers` failed until then. The setting `killed_process` has Python and Node.
Both languages failed `killed_process` before. `finds/emitters/killed_workers_without_an_agent.py` kills 20 workers of a real cluster, with 180,000 numbered events. It passes, as does its control.

**Cost.** One write for each event, as with an agent, and shared memory for what is unsent.

**Limit.** If no emitter runs again in the process namespace, as when a container is killed, none can tell by its ID that the writer is dead. The source stays silent, which is a gap, and its copy stays in the folder. That setting needs an agent, as the docs say.
