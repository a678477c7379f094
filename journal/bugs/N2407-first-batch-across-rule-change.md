# N2407: a new or changed rule had no past for a sender's first batch

State: fixed

**Found by** a model that tested posts, with `finds/http/held_batch_misses_a_new_rule.py`. A hold happened, the rule was edited, and the capture happened. Both came in the cluster's first batch of those types, and the capture was a false violation.

| The hold | Cause | Fix |
|---|---|---|
| Was within the announced delay | In deciding which types have a past, a lane allowed for sources that were behind, but not for posted types | `ChangeMarks` treats those alike. It waits up to 2 s for them, and then counts them as having a past |
| Was late | A text with no past ignored late events from before its start. I had expected the router to drop them, but it was `Doubts.lost` | From level 2 on, such an event is a gap for its keys if it can change their state, as it is for a text with a past |

A gap without keys from the lane would have needed no level, but would have put every key in doubt for one event.

**Test.** `AnnouncedDelaysTest.aHoldFromBeforeAnEditIsAGapForTheNewText`. It fails without the fix. Both cases of the script pass, and so do their controls.

**Cost.** A type with an announced delay of over a second or so has a past, even if none of its events ever comes. `--fresh` declines that, but not the gap of a late event.
