# N5001: a client that was cut off from every node was blamed

State: fixed

**Found by** a tester, which is a model, with a checker that is not in this repository. A client that posts without times was cut off for 22 s. It got 30 false violations, which that checker counts and excuses.

**Cause.** Its events were dated when their post arrived, after the cut. [N2410](N2410-posts-without-times-during-fault.md) had proved that no node can tell this from an idle client, since the nodes get the same bytes.

**That proof missed the kernel.** If the client has a connection open, an idle host answers TCP's keep-alive probes, and one that is cut off does not.

| Way | Why not |
|---|---|
| Make a numbered client a source that is waited for | It makes no promises, so each pause of its own would be a gap |
| Doubt a post that ends a long pause with a backlog | A client that is simply late looks the same, and its true violation would be withdrawn |
| Take an emitter's silence for its neighbours' | It needs an emitter, and addresses say little behind a proxy |
| Refuse posts that give no time, or that come through a proxy | It breaks every program that follows the manual, which defines such an event as happening when its post arrives |
| Have the client state its delay in advance | That is `max_delay_ms`, which needs a clock that agrees with the cluster's |

**Fix.** `SilentClients` has the kernel probe such a connection every second. After one unanswered probe the node holds its promise, and after two it tells of posts as kept out, from the host's last answer. The probes also find the end: once the link heals, the host answers or resets the connection.

**With no connection open, only the client knows.** Take one run in which it tries to post at 1 s, and no packet gets through until 6 s. Take another in which its event truly happens at 6 s. No node, and no node's kernel, gets a different byte in the two,
and the second is a true violation in healthy traffic. So a post can now say `waited_ms`: how long ago its first event happened. That needs only a stopwatch. Under 1 s it widens the error bound. From there on it is a `delayed` gap back to
the first try, by the same path as a post that the node kept out, and it withdraws what was blamed meanwhile. The manual's recipe for retries and the example client both state it.

**Test.** `OwnTimesOverHttpTest.aPostThatSaysHowLongItWaitedWithdrawsWhatItWasBlamedFor`, `ArrivalsTest.soIsOneThatSaysHowLongItsClientHasKeptIt`, `SilentClientsTest`, with a stand-in for the kernel, and `ArrivalsTest.aClientThatIsOnlyIdleKeepsNothingOut`. Dropping packets needs root, so only that checker ran a real cut.

**Cost.** One probe a second for each idle connection that has carried such a post, and five system calls. A client's host that loses power is a gap of about two minutes. The cut is noticed 1.2 s after the host's last answer, and by then up to 0.8 s of it may be judged. Violations of that stretch are withdrawn.

**Left, as limits in the manual.** A client that says nothing, and has no open connection or has a proxy in between, is still blamed. No node can decide that, and by the definition of an event without a time the violation is true. A model that wrote none of this checked the argument.
A cut of under 2.2 s was blamed too, until [N6958](N6958-posts-behind-lost-packets-swap.md). One that outlasts the probes is a gap only until the kernel gives the connection up, after two minutes. From then on the client has no open connection.
A gap that went on until that address posted again would not be safe either way: a new pod may get the address of one that died hours before, and its first post has the same bytes as the old one's return. It would withdraw hours of true violations.
One that does say `waited_ms` is blamed until that post arrives, and only then is the violation withdrawn.
