# Delivering notifications

## The problem

Every violation must reach a person at least once, through failovers and receivers' outages. A storm has 500,000
verdicts, and a pager takes about two calls a second.

Trials of 0.1.0 against real receivers found four ways in which alerts reached nobody:

- A receiver that took 100 KiB refused a notification of 150 violations. It was sent again for ever, and nothing after it was.
- With the nodes' clocks five minutes slow, Alertmanager took every alert as already resolved.
- The headers were those of Standard Webhooks, but its verifiers decode the secret, and we did not.
- After one process was killed, 131 real bugs were all inconclusive, and no default destination heard of any.

## Decisions

**A courier is a reader of the verdict log with a cursor**, on a plain thread of the log's primary, and not an actor.
It needs no determinism, since repeats are allowed, and it blocks on HTTP. Its cursor is a small value in the same log,
so it fails over with the log and needs no second mechanism. We considered a queue for each destination, and dropped it
on paper: it would copy every storm once for each destination.

**Grouping has no window to tune.** A notification takes whatever was stored since the last one, and the next waits a
second. A lone verdict leaves at once. A storm, or the backlog after an outage, is counted by rule with the first
hundred spelt out.

**A status code does not say whose fault a refusal is.** A 400 may mean this verdict, this size or this token. Only the last option was built.

| Option | Why not |
|---|---|
| Keep bodies small | No size is small enough for every receiver, and it does nothing for one that dislikes a key |
| Skip what gets a 4xx | An expired token would throw away every alert until someone noticed |
| Halve in place, in log order | A hundred bad verdicts take 200 calls, and every later alert waits behind them |
| Set refused verdicts aside, halve them in turn with new ones, and give one up only when others pass | Chosen |

When there are no others, an empty notification asks the question. A verdict must then be refused three more times, because with
one, a load balancer with one bad replica of two would lose every verdict: refused, test accepted, refused.

**Suspects go to the same destinations, in notifications of their own.** Asking users to add a second destination is what had
failed. In the same body, an existing receiver would count them as violations.

**Alerts carry no times.** Using the cluster's time in place of the node's would not help, since it follows the nodes' wall clocks.
Where a time cannot be left out, in a signature and in resolving an alert, it comes from the receiver's own `Date` header.

**Old secrets keep their one signature.** The standard allows several in the header, which would serve both kinds of verifier. But
the 0.1.0 manual described a single one, and a receiver written from it compares the whole header. So the second is added only after a refusal.

**For Alertmanager the cursor trails by ten minutes.** Its 200 means only that it has the alert in memory. The first
sketch advanced the cursor on success and resent from memory, which loses an alert if Alertmanager and the courier's node
both restart within `group_wait`. The cursor now stays at the oldest alert still being resent. Reminders are counted
only when they succeed, so an outage cannot use them up. The test kills a real Alertmanager that holds an alert which it
has not notified, and expects the notification from its successor.

**Troubles are watched by every voter.** Sending them from the verdict log's primary, like the rest, fails in the one
case that matters most, when that log is what is stuck.

## Wrong guesses

Saving a cursor is itself an entry of the log. It moves the end, which wakes the courier, which would save again for
ever. The cursor is saved only at the start, and after a page that held a verdict.

The console kept the newest 5,000 verdicts in the browser, and found them by reading forwards from 200 entries before the end. But an
entry may hold no verdict or thousands, and a page ends at every restart, so the newest were missed. The node now searches backwards.

## The console's diagram

A free graph layout needs a library, and long guards make its edge labels collide. The console draws states as a column,
with each line as a row and an arrow in the margin. It takes 80 lines and no library.

## Retries and groups in detail

| The receiver | What happens |
|---|---|
| Cannot be reached | The same notification is tried for ever, at intervals that grow to 15 s. `destinations list` says whether its name, its port or its certificate is at fault |
| Answers 5xx, 408 or 429, redirects, or takes over 10 s | The same, but from the fourth failure in a row, or the twelfth for 429, the verdicts are set aside, as below, and after a 500 at once if others already are. None is given up. If new verdicts got a 503 in two spells in a row between successes, it is taken for a limit on calls, for as long as the shorter spell and up to 90 s |
| Also gives `Retry-After` | It gets no call for that long, up to 5 minutes |
| Refuses with any other 4xx | The verdicts are set aside by rule and tried in halves, down to one. New verdicts go out in between, and those that have failed alone come last. After an outage all rules' are tried together again. One of over 8 KiB is then tried without its evidence |
| Answers 401, 403, 404 or another status that is not about the body | Nothing is given up. Mend the destination, and it gets what it lacks |
| Refuses every verdict | The same |
| Has accepted another verdict, and then refuses one alone three times, accepts a notification with no verdicts in it, and refuses that one three times more | That verdict is given up, and reported |

`destinations list` says why a destination fails, and `status` warns of it. While a verdict is set aside the cursor stays before it, so a failover repeats what came since.

An alert that stands for many violations is resolved once all of them are withdrawn, usually within 10 s. Its `count` never changes. After a failover the same violations fire again
in other groups, and the earlier groups of a rule are then resolved at its first withdrawal. The cluster remembers about a destination's last 100 groups and 1,000 single alerts for that. Older ones resolve by themselves, as below.

A voter that reported troubles while there was no leader sends the list again about 10 s after it has one. If it was drained meanwhile, it sends an empty one. If a list is refused, a shorter one says how many more there are.

| Limit | Default |
|---|---|
| `--keep-verdicts` | 30 days, or what the cluster was founded with. It needs a unit. Verdicts do not age while the cluster is down, or when its time is put forward, if that is by over 2 hours or a quarter of this limit |
| `--max-size` | None. The least is 32m |
| The disk | Verdicts take no more than they leave free, after 512 MiB for events, but always get 32 MiB. The log first gets 10 s to move to a disk with over twice the room. `status` warns for an hour after this has dropped any |

A verdict that has left the log is stored again, under the same ID, if a shard that is very far behind publishes it once more.

## Slack and PagerDuty

Both are receivers behind the same courier, so they have its grouping, retries and failover. Neither has met the real service. PagerDuty's limits are from its developer documentation, and
Slack's from its list of errors and from client libraries that quote its Block Kit reference.

PagerDuty takes one alert a call, and ends it by its key. A resolution names only a rule and a binding.

| The alert's key is | Why, or why not |
|---|---|
| The rule and the binding | It needs no state. But a second violation would hide behind an acknowledged first, and the first one's withdrawal would resolve both |
| The violation's ID, found by searching the log | Each resolution would read up to 30 days, and spend calls on violations that were only counted |
| **The violation's ID, in a table of the last 200** | Chosen. It is stored before the trigger, in the 8 KiB that a destination has in the verdict log |

The courier spells out only 100 endings of a rule, so the receiver is shown each as it is read. Shared alerts are keyed by ten minutes of event time, so any courier makes the same key. They are not
resolved, since that would take the search that Alertmanager's withdrawals have.

With mocks on three busy cores, one violation reached each after 0.9 s. A storm of 100,000 was 3 messages and 13 events. Another rule's violation, which was posted just after it, took 2.8 s and 3.4 s.
