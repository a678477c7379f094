# N44: a few valid posts of 4 MB killed nodes of 512m

State: fixed

**Found by** a model that tried to break the [fix of L8](L8-heap-under-overload.md) on real processes. The bug is older than that fix.

**How it showed.** Twelve clients posted 4 MB each. After 3 to 5 accepted posts, one or two nodes ended with `OutOfMemoryError`.

**Causes.** A desk repeated an unanswered post after 0.3 s, whatever its size, and the lane kept every repeat whole until the commit, since the
reply's lambda held it. That was 30 MB of the 78 in a heap dump. Beyond that, a post is one log entry and one batch, so each of a dozen stages holds 4 MB, and 8 MB of
heap regions if it is a little over.

**Fix.** The reply holds only its ID, and a repeat waits half a second longer for each MB. While any node has under 1 GiB, every node answers 413 above 1 MiB, and above 1.25 MiB for a relay's batch (`BodyLimit`).
The limit was first each node's own, so a large node or a relay still passed 4 MiB to a lane on a small one. Cutting a post into several entries would need no limit, but a post is taken whole or not at all.

**The wrong guess.** That the repeats were all. Without them 18 posts were accepted in place of 5, and then a node died with 95 MB alive, most of it in single copies.

**Test.** `LargePostsTest`. With bodies of 4 MB it killed a node before the fix. It does not tell the two parts of the fix apart.
On real processes, 25 s of bodies of 1 MB left at most 62 MB of 128 in use after a full collection, in one run.

**Cost.** A client that posted more than 1 MiB to a cluster with a small node must now send parts. A large post that is lost between nodes is repeated up to 2 s later.
