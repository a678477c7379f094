# N680: with `cluster`, a child process lost its events, and the loss was no gap

State: fixed

**Found by** a model that tested the ways in which a process can end. A parent emitted a hold, and its child the capture. With a `multiprocessing.Pool`, a forking `socketserver`
and a fork server, 4 of 7 events were accepted. The first two gave false violations, with no gap and no log line.

**Causes.**
1. A pool ends its workers by SIGTERM, and `socketserver` by `os._exit`, before the cluster has heard of their sources. Node's `process.exit()` does the same to worker threads.
2. A fork server's child imports the application before `parent_process()` is set, so it got no finalizer to send the rest.

**Fix.** In a Python child or a Node worker thread, `emit` waits until the source is watched or is 2 s old, and logs it if that was not enough. The finalizer is also added by `register_after_fork`.
The same run now has 5 of 7 events accepted, and the two lost ones give suspects. The planted violation stands.

| Option | Outcome |
|---|---|
| Every `emit` in a child waits for its receipt | Not built. It loses nothing, but each event of a long-lived worker would take a round trip |
| Handle SIGTERM | Not built. That handler is the application's, and `os._exit` runs none |
| **Wait until the source is watched** | Chosen. A loss is then a silent source, which is a gap |

**Test.** `ClientsInPodsTest.withoutAnAgentAChildWaitsToBeWatchedAndAForkServersChildSendsTheRest`.

**Cost.** A child's first `emit` takes two calls to the cluster, or 2 s while it is out of reach.

## A child that is killed before any answer

That fix left a child that the cluster had never answered, as in an outage. Its loss was no gap.

**Fix.** Until it is watched, every emitter without an agent keeps a note in the spool folder, with its types and the moments of its first and last event. The host's other such emitters hold their promises
before that note. Once its process is gone, or after 20 s in which they were answered, they report its stretch as a `died` gap. The note is written before the event, so a kill inside `emit` is covered.
Its moments are in its name, so a reader deletes only what it has reported, with no lock.

| Option | Outcome |
|---|---|
| `emit` waits for as long as the child is unwatched | Not built. An outage would stop the application, and a kill during that wait is still no gap |
| A pipe or shared memory to the parent | Not built. It reaches neither a spawned child nor a main process that dies, and Node would need a second design |
| The parent reports the loss as its own | Not built. It would have to declare the child's types for good |
| Keep the events in the folder too | That is what an agent is for |
| **A note that any emitter on the host reads** | Chosen |

**Test.** `ClientsInPodsTest.withoutAnAgentAChildThatIsKilledBeforeAnyAnswerIsAGap`, for Python and Node. The loan that the child returned is a suspect, and a later one that nobody returns is a violation.

**Cost.** One listing of a folder for each batch, and a rename each 100 ms of emitting while unwatched. A stopped worker thread has no process to look for, so its rules wait 20 s.

**Left.** A killed child still loses its unsent events, which were never accepted, and that is a gap. No design can know of the loss if nothing that shares a writable folder with the child ever reaches the cluster:
the cluster then gets the same messages as if the child had never run. That is the limit on a source before its first contact. An emitter with other addresses or credentials does not read the note, since its cluster may be another.
