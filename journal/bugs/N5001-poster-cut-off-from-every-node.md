# N5001: a client that was cut off from every node was blamed

State: partly fixed

**Found by** a tester, which is a model, with a checker that is not in this repository. A client that posts without times was cut off for 22 s. It got 30 false violations, which that checker counts and excuses.

**Cause.** Its events were dated when their post arrived, after the cut. [N2410](N2410-posts-without-times-during-fault.md) had proved that no node can tell this from an idle client, since the nodes get the same bytes.

**That proof missed the kernel.** If the client has a connection open, an idle host answers TCP's keep-alive probes, and one that is cut off does not.

| Way | Why not |
|---|---|
| Make a numbered client a source that is waited for | It makes no promises, so each pause of its own would be a gap |
| Doubt a post that ends a long pause with a backlog | A client that is simply late looks the same, and its true violation would be withdrawn |
| Take an emitter's silence for its neighbours' | It needs an emitter, and addresses say little behind a proxy |
| Refuse posts that give no time | It breaks every program that follows the manual |

**Fix.** `SilentClients` has the kernel probe such a connection every second. After one unanswered probe the node holds its promise, and after two it tells of posts as kept out, from the host's last answer. The probes also find the end: once the link heals, the host answers or resets the connection.

**Test.** `SilentClientsTest`, with a stand-in for the kernel, and `ArrivalsTest.aClientThatIsOnlyIdleKeepsNothingOut`. Dropping packets needs root, so only that checker ran a real cut.

**Cost.** One probe a second for each idle connection that has carried such a post, and five system calls. A client's host that loses power is a gap of about two minutes. The cut is noticed 1.2 s after the host's last answer, and by then up to 0.8 s of it may be judged. Violations of that stretch are withdrawn.

**Left.** These are true limits, and the manual lists them. A client with no open connection, or with a proxy in between, cannot be seen. Nor can a cut of under 2.2 s be relied on to show, or the rest of one that outlasts the probes.
