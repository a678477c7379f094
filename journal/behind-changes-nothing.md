# Does being behind change anything but the time?

It must not: a cluster that works off a backlog owes the same verdicts as one that keeps up. Two checks ask this. A model ran them and traced their failures.

## The record check, on real processes

Clients record all that they send and get back, and a checker works out the truth from that alone. Nine scenarios put three nodes behind, by pauses, kills, outages, stragglers, restarts or a lost disk.
A run has 0.3 to 2.6 million events, and takes three or four minutes. Nodes and clients shared three cores, so no timing here is a benchmark.

On 6464c5bd all nine failed, in one run each. **None lost an event or gave a false violation.**

| What failed | Cause | Now |
|---|---|---|
| Instances missing from a list | The checker was older than the rule that a list ends at its first page's `as_of` | The checker is corrected. Its new check of later pages was first too strict, and failed once: they need only reach the list's end |
| Needless `late` in the middle of a run, in four scenarios | [N8250](bugs/N8250-a-stated-wait-counts-twice.md) | Fixed |
| 443 `crowded` after a pause | N8250 gave one post a bound of 1.8 s | Not seen since |
| Four withdrawals and two 429s, under mixed faults | A stated wait, with the uncertainty of a paused node. The 429s came in a partition and a pause | Not seen in two later runs |
| `late` in a run's first second | A type's first post on a cold node is a newcomer, as the manual says | Most runs failed by this, and the check was not loosened. [N8505](bugs/N8505-a-cold-nodes-first-post-is-late.md) has since halved that post's time |
| A few `race` suspects | A deadline's bound is rounded up to a power of two | As documented |
| A resolution that came twice | It is stored again for each violation that is stored after it: 30 times in one run | As documented |
| A twin over 45 s behind | It rests while its leader is late | As documented, up to three minutes |

Twenty runs on later builds, of twelve scenarios, lost nothing and gave no false violation either. Three were on 65c82cbc. Six passed, and the others failed only by the last four rows, or as below.

Sources that were born in an outage got 330 to 370 needless `clock` gaps, which was [N8503](bugs/N8503-a-lapse-voids-the-watch-for-slews.md).

Not traced:

- One `status` under mixed faults showed a lag of 105 s and named no wait. [N8456](bugs/N8456-a-late-rule-with-no-wait.md) is one way to that.

## The simulator

Seeds from 15,000,000,000 on make shards take their input slowly, so that every drawn workload and fault meets a backlog. The invariant `BEING_BEHIND_COSTS_ONLY_TIME` names what such a run owes.

The first design charged the time to the shard's actor. That made it miss its heartbeats, and gave hangs that no real node has. Input is now handed over in slices, and the actor stays responsive.

| Build | Seeds | Failed |
|---|---|---|
| Before the work on catching up | 60 | 1, with a needless suspect of a `window:` |
| Half way through it | 300 | 2 of that kind, and 1 withdrawal for a real newcomer whose bound of 1.15 s is beyond what the oracle allows |
| Near its end | 200 | 1 of the first kind, and 1 needless suspect beside a `late` gap. That one passes without its faults, and is not traced |

No failure was a false or lost violation. The seeds are 15000000038, 15000002125, 15000002270, 15000002022, 15000003002 and 15000003109, on those builds. It is not shown that they would also fail without the backlog, though seed 14000810046 with `--crowded` has such a `window:` suspect on 6464c5bd.
Seed 15000001030 had two meanings of one name after a restore, as in N6953. No planted bug showed that the new invariant has teeth, until [the strained seeds](strained-seeds.md).

One of the four such seeds in CI found [N8251](bugs/N8251-a-damaged-head-gives-up-a-restored-lane.md), once other changes had altered its history.

Of 400 fresh seeds without a backlog, four failed, and all four fail on 6464c5bd too. Two are N7952, and 14000925392 looks like N6953. In 14000925308, an event that a source lost with its host is in no gap (`NO_SILENT_MISS`). That was [N8402](bugs/N8402-the-simulated-operator-gave-a-false-time-of-death.md).

`SieveIsInvisibleTest` failed 6 of 4,009 fresh cases. In four, the sieved and the plain engine stop at different cuts after the trace's end, and the test compares what follows. Two were N7903, a delay.
