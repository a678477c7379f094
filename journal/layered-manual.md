# A manual in three layers

**The problem.** The manual had about 78,000 words in one folder. A newcomer who opened the page for Kafka met the recipe, and then 2,000 words on Protobuf's unset fields and on repeats beyond a window. Pages on the simulator and the protocol stood among the users'.
The aim was about 25,000 words for users, besides the generated reference.

| Option | Result |
|---|---|
| Rewrite each page at half its length | I read every page for this. They have almost no padding: nearly each sentence is a fact that a test pins or that a bug made necessary. Halving them would delete true facts, and a user who meets the rare case would have nowhere to look |
| Move the rare cases to the journal | The journal says why, and is not kept up to date. These facts must be |
| Keep a guide short, and give it a page of the same name for its rare cases | Chosen |

**What stands.** `docs/` has the guides, with the limits, the known issues and the figures. `docs/reference/` has each guide's rare cases, and the pages that were only ever for looking up: semantics, gaps, faults, bridges, commands and HTTP.
`docs/contributing/` has the internals. A guide ends with a list of its rare cases.

| Folder | Words, by `wc -w` |
|---|---|
| `docs/` | 29,677 |
| `docs/reference/` | 29,108, of which 7,102 are generated |
| `docs/contributing/` | 21,173 |

**What it does not do.** Next to nothing was deleted. So what a user reads first is near the aim, but all the pages for users are still twice that. They get shorter only where the product loses a special case.

**My wrong guess** was that much could go because an error message or `--help` already says it. Messages cover what is refused. Most of the length is about what is accepted and becomes a gap, which no message explains beforehand.

## The second cut

Nineteen pages "in detail" meant that a task often needed two pages: the guide for Debezium gave `--assume` flags that only the other page explained, and Kafka's did not say how to read Avro. So each was folded into its guide.
What a user must know to act was kept there, mostly as a summary. Thresholds, and the exact handling of rare cases, went to three pages in `docs/reference/exact/`, which the guides link to.

| Words, not counting tables' bars and links' targets | Before | After |
|---|---|---|
| Guides, without the figures and the known issues | 23,200 | 23,000 |
| Reference written by hand | 19,900, in 24 pages | 6,400, in 7 |
| Thresholds and rare cases | | 11,100, in 3 |
| All of those | 43,100 | 40,500 |

**The aim of 25,000 is missed.** The guides alone are under it, and now suffice for their tasks. About 2,600 words went: lists of links, repeated set-up and examples, tables of errors that explain themselves, and inner workings.
I first filed the three pages with the contributors', which gave 29,400 words for users. That was a change of label and no cut, since they say what the product does, so they are reference again.
An earlier pass had also split the rule language over two places, and taken limits that can cause a wrong verdict off the page of limits. I undid that.
