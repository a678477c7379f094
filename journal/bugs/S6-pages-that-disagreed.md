# S6: pages contradicted the product, or each other

State: fixed

**Found by** a model that tried each limit that the docs admitted.

| It said | But | Now |
|---|---|---|
| README: a false violation needs one of five cases | There were about twice as many, and most had a fix | Its limits hold only what no design can know. Every open bug is under known issues |
| faults.md: a fault makes a gap only by overflow or posts | So does an outage of over 13 minutes, or one that no clock measured | It says so |
| promises.md: clocks have "two exceptions" | faults.md listed more | It links to the list, and gives no count |
| promises.md: a retry is a repeat however many sources came between | Keys are forgotten in the end | It gives the time |
| "At least once", "sources that have gone do not add up", "retire and dismiss to end the cost of doubt" | L9, L6 and H2 | The product was fixed, and the sentences stand |
| The changelog's formats | Lacked the relayed batch and the files of Python and Node, and had the wrong version of the fault check's history | Listed |
| `destinations list` exited with 0 when it could not write | It printed past the checked writer | It exits with 3 |

**Cause.** Several limits had been written down in place of a fix, each on one page, and the other pages kept the promise.

**Test.** `TruthfulAnswersTest` for the exit status. Nothing tests prose.

A model then followed the runbooks to the letter on real processes, once each: install under TLS, tokens and keys, replacing and draining nodes, both upgrades, restores, `vouch` and "Two controllers". It found eleven untrue sentences.
Nine came from [N120](N120-old-machine-at-the-same-address.md), N121, N122, N123 and N155. The other two were mended: the first table's advice on upgrades, and the unit file's comment on `--join`.

**Two releases.** While nodes of two releases ran, `status` advised an override of those of the other. A node now notices a hello of its cluster in another version. It then lists only that wait, and refuses `override` and `vouch`.
On real processes that was not enough: the older majority gave the upgraded node up, and stopped calling. So a node also notices a member's address that keeps closing its links right after the hello. It says so, and advises no command for that member.
That is weaker evidence, since a proxy does the same, so it refuses nothing. `TwoReleasesTest` has both. Nodes of the older releases still give their own advice.

**Backups.** The manual now has a runbook, which a model followed on real processes. Its first draft started every copy, and a hold whose capture came after the backup was a false violation, since no node can tell that from an outage.
So it leaves one folder empty, which makes the lanes wait for a vouch, and the time since the backup a gap.

A later tester followed `demo` from the archive, `drain --cancel`, and upgrades with Kafka, Node and Alertmanager. That found N220 to N228, and that the archive lacked the journal that its README links to.

**The systemd unit** passes `systemd-analyze verify`. Its command also ran three secured nodes by the manual's steps, with the unit's confinement made by hand: another user, no home, a read-only root and a private `/tmp`. They raised an alert, and exited with 143.

## Untrue words of `status`

| It said | Cause | Now | Test |
|---|---|---|---|
| At a drained node, that the cluster is not ready | It gave one node's view as the cluster's | It says to ask another node. Any "not ready" names the node that thinks so | `UpAndNodeTest.aDrainedNodeIsNotHealthyAndKeepsNoClientWaiting` |
| Behind a cut, that lanes wait for sources that started during an outage | A lane that hears nobody takes that for an outage | It says so only once it is in touch again | `CutOffStatusTest`, which was expected to fail |
| "checking is 1799407374 s behind" | A rule that has judged nothing has a cut of 0. The survey rebuilt that from the lag, by a later clock, and got a time just after 1970 | Such a shard has no lag | `ReportedLagsTest` |

A replaced machine with its successor's `--host` now stops with its message, and no stack trace.

**Left.** systemd itself did not run the unit. After an upgrade from baf7057, `sources` counts bytes as events for a Node source that ran through it.

With two nodes paused on a busy machine, a webhook for troubles once heard of none for 40 s. Three more tries, with two of three real nodes paused, took 16, 18 and 19 s, which is what a look every 5 s and a patience of 9 s should give.
One lead was tried later, and was a bug: a new leader's courier saved its progress after each look, which takes 8 s while the verdict log is away. Two such waits are what the sighting has over the other tries, though its logs are gone.
It now saves on a thread of its own. `CourierTest.troublesAreToldWhileTheVerdictLogGivesNoAnswer` failed before.
