# N6958: posts without times waited behind lost packets, and gave false violations

State: fixed

**Found by** a tester, which is a model, at a63be05f, with seed 990022 of the short faults of posts. CI shared its cores at first. Seed 982002 had passed at b67779f6.

**How it showed.** What two clients sent to one node was dropped for 1.8 s. Each had a post on its way there, gave up after 2.0 s, and sent its backlog.
One had the events that open orders, and the other those that settle them, 1.5 s later. Three of those orders were violations, which were not withdrawn.

That scenario was not kept. A script with the same two clients and a real drop of packets, in which the first retries 0.2 s after the second, gave 66 false violations on 0.4.0 at its first run.

**Cause.** The settlements were dated before their openings, and nothing made a gap. The other node took both posts for new, so the lane saw no repeat, as it does after [a lost answer](N6055-lost-answer-blames-a-poster.md).
The first node had noticed: both hosts missed a keep-alive probe. But `SilentClients` told of a connection only after two, "since one lost packet makes no gap", and forgot the first as soon as it heard anything.

**Fix.** What follows a missed probe tells the two apart. If a post was behind the cut, the client's kernel sends it again, or the client closes the connection. Either is now a gap from the host's last answer. If the connection only answers probes, it was idle, and nothing is logged.
TCP doubles its pauses, so that is known 4.4 s after the last answer, and the node holds its promise until then.

| Option that lost | Why |
|---|---|
| Every missed probe is a gap | One lost packet on any idle connection would put every posted type in doubt |
| Do not hold, and withdraw when the post comes | It pages first |
| Have the lane notice the late copy as a repeat | It needs numbers, and the lane keeps no time for each number |

A connection is now also checked at the very moment that its probe is overdue. It used to be up to 0.2 s later.

**Test.** `SilentClientsTest.butItIsOneIfAPostFollows` and `orIfItsClientGivesTheConnectionUp`. The test stands for the kernel, since dropping packets needs root.

**Cost.** After one lost probe, alerts on posted types wait up to 4.4 s, where they waited 2.2 s. If that client happens to post in that time, it is a gap.

**Left.** A cut that falls between two probes, or ends within 0.2 s and a round trip of one, delays a post by up to 1.4 s and that round trip. No node gets a packet that shows it.
