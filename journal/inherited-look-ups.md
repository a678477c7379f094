# A changed rule inherits its look-ups

## The problem

A changed rule started with nothing to look up. So for as long as a look-up lasts, which may be 30 days, it did not see an event whose match was from before the edit.
The old text saw that event, but starts no instance. A key that broke both texts had no verdict ([N6956](bugs/N6956-twins-differ-during-the-upgrade.md)). A first fix had the old text's windows follow such keys, and reached only lines that read a window.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The old text starts instances for such events | Some twenty places in the reasoning about gaps and races take "replaced" to mean "starts nothing", and lines cannot tell an absent instance from one in the first state. The old text would also run, and judge by its old limits, for the whole duration |
| Refuse every edit of a rule with a look-up, unless it is `--fresh` | `--fresh` misses the same failures, and drops the gap too |
| The new text reads the old one's table when it finds no match | The old text may be ahead, and have overwritten the origin, or behind |
| **The old text copies its origins to the new one as it passes the edit** | Chosen |

## How it works

`InheritedLookups` decides from the two texts. Each new look-up needs an old one with the same events, keys and `if` of the origin, and at least its fields. Its duration may differ, unless another look-up builds on it.
`apply` refuses any other edit of a rule with look-ups, unless it is `--fresh`, which inherits nothing.
At first it asked that of every text that still ran, as for other hazards. A model tester found that one `--fresh` edit then had all later ones refused, for as long as the first text had an instance. It now asks only of the newest (`RefusedEditsTest.butNotOneThatOnlyAStillOlderTextLacks`).
The same tester got an edit past it that added a key to the rule. One that adds or drops keys is now refused too.

The two texts have cuts of their own. So the new one stays before the edit until the old one has passed it (`RuleVersion.limitNs`), and the old one hands over just before it first stores anything from the edit on.
It gives only what an event at the edit could still match. What has run out but is still stored differs between twins.

An inherited origin lies in the new text's past, which is a gap. So a failure that rests on one is a suspect, as it would be for a match that the gap may hide. That is why no violation can be false, and why no format changes.

## Cost

- One pass over the table at the edit, in one turn, as each checkpoint makes. Not timed. Both texts hold the table until the old one retires, which now need not wait for the look-up's duration.
- The new text waits for a silent source that only the old one uses, if that was silent at the edit.
- An edit that adds a look-up, takes another field or changes an origin's `if` needs `--fresh` or a new name.
- A twin of 0.4.0 inherits nothing, so [such an edit is refused](bugs/N8956-an-edit-during-a-roll-loses-look-ups.md) while a node runs it.

It removed the windows' following of such keys, and the time on which each joined event rested.

## A trap

Parts that merge are each run to the latest of their cuts. In a state of 0.4.0 the new text may be past the edit while the old one is not, and the other part's new text would wait for ever. `Parts.limitNs` lets the old text go on to the edit then. That follows from reading, and has no test.
