# N25: draining a node made a gap for types that are posted without times

State: fixed

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** The node had never had a post, yet 71 of 100 violations were only suspects.

**Cause.** Any node that left the list of those that are up might have lost posts.

**Fix.** A node reports when it last had such a post. If it leaves the map while it still reports, and has had none for a minute, no retries are awaited.

**Tests.** `DelayedPostsTest`.

**Cost.** A client whose first post in a minute reaches a node in the 0.2 s in which it leaves is treated as one that went to a node that is down.
