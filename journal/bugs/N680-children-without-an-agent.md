# N680: with `cluster`, a child process lost its events, and the loss was no gap

State: partly fixed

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

**Left.** A killed child still loses its unsent events, and is a gap until it is retired. If it is killed before the cluster has ever answered it, the loss is no gap, and only its log warns of that.
An agent has neither limit.
