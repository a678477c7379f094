# W29: the console stated what was not so

State: fixed

**Found by** a model that used the console in a browser during faults. The last three rows came from reading every page for the same mistake.

**Cause.** The API had no way to say "not known", so it gave an empty list or a zero, and the pages put that into words.

| How it showed | Cause | Fix |
|---|---|---|
| Look up by one of two keys said "No live instance" of a binding in doubt | Only the very binding that was given was asked about | Shards also search their stored doubt under those keys. A gap without keys names no bindings, so the answer has `missing_keys`, and the page says what it cannot tell |
| While its node started, a live rule was "not in force", until a reload | A node without its services gave an empty program, and so a 404, which the page took as final. Look up filled its list of rules once | 503, also for instances, sources and gaps. Pages ask again, even after a 404 |
| A violation's timeline showed a dropped event as received | The mark came from the verdict's gaps, and a violation has none | An event without states is a drop, since rows never take one. `alerts` marks it too |
| With two of three nodes down, 583 of 900 instances passed for the total | Sums ran over whoever had answered. A recovering shard answers with zeros | The status and each rule have `partial`. Totals read "at least" or "not known" |
| After a fault, types that had just been accepted were "not declared" | Lanes' counts by type start again with each primary, and a silent lane counted as empty | The flag needs every lane's answer, and goes by the first uses in their logs too |
| A lane with no second copy was "accepting", and a node that did not answer was "down" with 0 instances | The page guessed | Lanes have a `problem`. Such a node is "not answering", with no count |
| A gap was "still open" whenever its end could not be proved | There were two words for three cases | "Not known" |
| A violation seemed to stand while the search for its withdrawal failed, and Look up kept old data when a refresh failed | Errors were swallowed | Both say so |

**Not built.** A `dropped` member in the evidence would change the stored form of verdicts, and old ones would still lack it. Leaving unknown numbers out of the
status would break clients that add them up.

**Tests.** In Chromium: `ConsoleInAnOutageTest` kills and restarts real nodes under an open page, and `ConsoleDoubtTest` has the drop and the two keys.

**Cost.** A status asks each lane one more question. A type that was sent once is never flagged again, even if its source is gone.

**Limit.** A node that is cut off shows the rules as it last knew them, under "Not ready".
