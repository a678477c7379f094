# Checks that had been loosened, and pages that disagreed

Models read the history from 8f41992a to c0e276ff for checks that were changed so that they would pass, and the manual of c0e276ff for sentences that disagree or promise less than before.
This is what became of each item. [A second reading](second-reading.md) judges the tests that changed later.

## Checks

| What had been loosened | Now |
|---|---|
| A post that dies with a new node might give a violation, if that was withdrawn | Restored with [N2410](bugs/N2410-posts-without-times-during-fault.md). The test allows none |
| Fault tests gave their victim a lease first | Restored with N2410. Each runs with and without one |
| A slow upload was dated from its last byte, and one test looped until it passed | Restored with N2410. The loop is gone |
| A seed was excused from a whole invariant | An excuse names one invariant, one bug and one message. 13 of the 18 excused rows passed, and lost their excuses |
| A slew was cut from 83,333 to 1,000 ppm | The old case is back, as expected to fail ([V16](bugs/V16-suspension-without-agent.md)) |
| A bridge's undeclared type was tested beside a second rule only with `mayRelayAnyType()` | The default case is back in `LaggingBridgeTest`. It demands that no violation stands, and passes |
| The test of a parent's races with 2 and 2,000 children was deleted | `BusyParentsTest` already counted their steps. It allows no growth where the old test allowed fourfold, and reads no clock |
| `DelayedGapsTest` got shorter windows, and its planted violation moved from 70 s to 500 s | All seven old cases are back. Five pass. The two with a count still give no false violation, but miss the planted one: [N4080](bugs/N4080-count-after-a-delayed-gap.md) |
| `UpAndNodeTest` took a suspect for a hold on a closed account, and one withdrawal | **Not restored.** The hold is inside a `delayed` gap, and that is the stated cost of [W14](bugs/W14-retry-without-a-key-counts-twice.md). The test has since been narrowed to that one withdrawal, with its suspect |
| The oracle demanded no violation of a rule with look-ups after any gap | It excuses only a lasting gap, the loss of an event that a look-up needs, and the keys of an unsure match. The last two still excuse the rest of the run |
| After a guess of the time, a lost event's gap might lie at either of two times | It must lie at the one that applies |
| After a loss, a step might have any message | It must have its own, or one that the true trace gives that binding |

[Mixed seeds](mixed-seeds.md) has the features that the simulator lacked.

## Pages that disagreed

Only one of these was mended in the product by this reading. "Reworded" means that the page which promised more now says what the product does. That is no fix, and where a bug is behind it, the bug stays open.

### Rules and operations

| Subject | Outcome |
|---|---|
| Which faults make a gap | Reworded: a monotonic jump that is not outvoted is listed. `crowded` and `abandoned` come from no fault |
| Faults that need nobody's help | Reworded: unless the row says otherwise |
| Dates under skew give all suspects, or most | Reworded: most |
| A wall clock moves cluster time | Reworded: it never makes it jump |
| Cursors after a restore | A marked restore makes them leap ahead. The promise is reworded to faults that are survived |
| Vouching for an old disk | Reworded in the command's help: perhaps with no gap |
| Exit status 1 | `can-stop` and `backtest` are listed |
| A node's status 2 | All its causes are listed |
| `can-stop` "risks nothing" | Reworded. A planned stop has since ceased to be a gap for posts, unless they reach the node until its end |
| An expensive rule falls behind alone | Reworded: for 30 s ([W3](bugs/W3-runaway-rule.md)) |
| Out of memory, no instance is lost | Reworded: unless its rule is suspended |
| The scout changes no verdict | The promise stands, and [V23](bugs/V23-violation-or-suspect-by-chance.md) is a bug against it |
| A dismissal reports what was held back | Reworded: not for an `overflow` or a `past` |
| `inspect` and doubt from a look-up | Fixed earlier ([N2814](bugs/N2814-window-doubt-survives-dismissal.md)) |
| What `gaps list` ends with | Reworded: the latest 1,000 that verdicts name |
| Doubt ends by itself | Reworded: in some rules never ([V22](bugs/V22-doubt-that-never-ends.md)) |
| A total keeps an old text alive | Fixed earlier: `apply` refuses that edit without `--fresh` |
| Lengthening a timer makes no gap | Left. The changelog's line is a summary, and links to the exceptions |
| An edit of limits keeps windows | Reworded: only an adjustment does |
| A file "has" or "may have" instances | Both pages now say that it can have them |
| Missing and null fields in `check` | Reworded: unless `optional` |
| Arrays in `from` | Reworded: only `from sum` enters one |
| A child of a frozen instance | Reworded to what the reference does: it takes no steps |
| A backtest gives violations, or verdicts | Reworded: violations |
| One ID from `check` and from the cluster | Left. The tutorial says that IDs will differ |
| A client that is cut off with its node | Fixed by N2410, but for [N4081](bugs/N4081-post-to-a-node-that-was-long-cut-off.md) |
| 2,500 open files before any source | Reworded: a node keeps up to 2,500 for itself, and fewer of a low limit |

### Clients, feeds and access

| Subject | Outcome |
|---|---|
| `/healthz` while a node waits | The chart's comment is reworded |
| The alert for a suspended rule names no cluster | **Fixed** ([N4084](bugs/N4084-suspension-alert-names-no-cluster.md)) |
| Nothing shows a secret | Reworded: a backup has them |
| A bridge's successor over HTTP | The page now says why only `close=pause` hands over |
| A bad record never stops its partition | Reworded: it names the two exits |
| A Kafka takeover within 6 s, with IDs | The page no longer has the exception, since rereading counts as progress. Not timed again |
| Kafka without `DescribeConfigs` | The promise stands, and [V9](bugs/V9-kafka-promises-too-much.md) is a bug against it |
| `emit` never waits | Reworded: with an agent |
| A lost event causes no false violation | Reworded: as long as something is listening |
| No JVM flag | Reworded: but where clocks are slewed fast (V16) |
| `CLOSED`, or a held thread | Reworded: `CLOSED` follows the application's own close |
| `connect()` waits 2 s | It links to `connectWait` |
| The sample acts on `WITH_GAPS` | The sample now acts only on `ACCEPTED` |
| When credentials are read again | Reworded for commands and for Java emitters |
| The longest delay in 7 days | The two sentences are one |
| `error_ms` over 1,000 | Left. One page is of posts with a delay, and the other of posts with promises |
| A node without recent posts delays nothing | That promise was given up by N2410, since it caused false violations |
| An OTLP retry at another receiver | Fixed earlier: it counts once at any |
| OTLP's 200 | Fixed earlier: each record is counted, or is a gap |
| A tag from any feed | Reworded: OpenTelemetry takes none. A retry's tag is [N664](bugs/N664-answers-tags-that-prove-nothing.md) |
| Gaps of Python, Node and Go | An agent that is down is listed |
| What other local users may do | Reworded: what an emit token may |
| Muted rules notify nobody | Reworded: but for withdrawals |
| A team's destination and troubles | Reworded: it gets only its own rules' verdicts |
| One rule's flood | Reworded: within the stated room |
| One team's edits and another's history | Left. `FileHistory` gives each team an equal share, which falls below a million characters only with over eight teams that use theirs |
| Exit status 1, again | As above. The agent's 143 is a signal's |
| The image's base | GNU `env` is listed |
| `gaps list`, again | As above |

## Promises that had changed

These were sorted by reading today's manual and the bugs' files, and were not run again. The numbers are those of [the promises](promise-numbers.md).

| Promises | What had changed | Now |
|---|---|---|
| P31, P45, P133 | They had become stronger | Nothing to do |
| P9, P23, P35, P43, P64, P76, P79, P80, P90, P111, P118, P148 | A bare time proves no order; refusals of unsafe input; suspension with a gap; statements by the user | Kept by design. Each errs towards a refusal, a gap or a suspect |
| P11, P75 | False violations from posts without times, from a source that its token keeps out, and from N1241 | Those from a node's fault and from tokens are fixed. N4081 is open. A client's own delay, an unheard newcomer and a wrong stated error are limits |
| P12, P48 | An alert may be missing | N1060 |
| P14 | One step had two verdicts | N1328 and N1330 are fixed. See V23 |
| P18, P34, P55, P88, P89, P91, P92 | Alerts come later, or capacity is less | Still weaker: S9, H10, H14, N1361, N1520 and N1522. Stated delays, and the wait for every lane, are by design |
| P19, P25, P77, P86, P142, P145 | Waits and losses without an agent, and at a process's start or exit | Still as the clients' pages state them |
| P20, P26, P27 | Clocks that cannot be known | Limits, but for V14 and V16 |
| P24, P29, P32, P37, P101, P103, P104, P105 | More suspects, and doubt that lasts | Still weaker: V22, V23, V25, N137, N158, N1523 and N4080. Busy parents and a full buffer's doubt of all keys are listed as limits, with no proof that they must be |
| P33, P81 | More faults make gaps | Still weaker. A planned restart is no longer one. The rest is the price of no false violation, and N1323 |
| P36, P40, P106 | Held-back violations that are not reported, and true ones that are withdrawn | Still weaker, and N4082 adds a case. Each leaves a suspect |
| P46, P110 | An old text lingers for ever | That edit is refused. See V37 |
| P50 | Cursors were used again after a restore | Fixed for a marked restore |
| P48, P52, P54, P121, P123, P125 | Verdicts that are dropped, muted or not delivered | By design. A reader or a destination is told of a loss |
| P62, P124 | `status` and troubles may mislead | S6 |
| P65, P93 | Old texts keep memory | W5 |
| P70, P71, P73, P150 | A retry's memory is bounded, and a reused key may get 200 | The first is a limit, and the second L6 |
| P78 | With nobody listening, events are no gap | A limit: no node has heard of that source |
| P82, P157 | The upgrade to 0.2.0 stops all nodes | History. Upgrades from 0.2.0 roll |
| P83, P85, P155 | What teams, tokens, backups and a root agent reach | Destinations are confined, a successor takes only its own types, and the agent follows no link. The rest is under the limits of the security model |
| P102 | Times that crawl hold rules | A limit, with [a proof](bugs/N667-bridge-repeats-an-event.md) |
| P108 | `inspect` hid doubt from a look-up | Fixed |
| P147 | A short stop of `kafka` was a gap | Fixed for IDs. See V9 for transactions |
