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

**Logs and checkpoints** had no cluster ID at first, so another cluster's `state/log` or `state/shard`, copied beside this one's map, passed for its own. Now each segment's `opening` and each
checkpoint's header has the ID, and the node refuses to start and names the file. The same test has both cases, and failed before. Both records are CBOR by name, so no format is raised.

A marker file in each folder was rejected: one checkpoint that is copied alone would pass it. Files that earlier releases wrote have no ID, and open as before. Nothing in them says whose they are, and they go with the next checkpoint and trim.
A segment that a node only copied has no `opening`, but its name has 32 random bits that the map must match.
