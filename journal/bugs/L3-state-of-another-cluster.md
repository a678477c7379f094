# L3: another cluster's `state/` took over the cluster that its node joined

State: fixed

**Found by** a model that followed the runbooks on real processes.

**How it showed.** A folder had lost only `membership`, and joined a new cluster at the same addresses. Within 15 s every node reported the old
cluster's ID, and all stored verdicts were gone.

**Cause.** Only `membership` and the hello between nodes carried the cluster's ID. The controller loaded whatever map was on disk, and announced it.

**Fix.** `StoredState` reads the ID from the stored map before anything runs, and the node exits with 2 if it differs from `membership`. A joining
node sends that ID with its request, so it is refused before it becomes a member. `--init` refuses a `state/` that has any file, and `--join`
one whose files do not say whose they are: checkpoints are numbered alike in every cluster, so ignoring only the map would not be enough.

**Test.** `UpAndNodeTest.theFilesOfAnotherClusterNeitherJoinNorFoundNorStart`. The first reproduction passes.

**Cost.** `POST /v1/nodes/join` has an optional `cluster`.

Only the first map that was found used to count. A node now refuses a `state/` with maps of two clusters, which copying one folder over another can leave. The same test has that case.

**Left.** Logs and checkpoints carry no cluster ID. If an operator copies another cluster's `state/log` or `state/shard` beside this one's map, they pass for its own. No command, fault or documented step does that.
It could be known, by an ID in every segment and checkpoint. That was not built.
