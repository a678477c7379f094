# N4201: the console's filter once kept a verdict too many

State: open

**Found by** `ConsoleTest`, once, at commit a615605d. With the text `3012`, the list kept both verdicts for 60 s, though
only one has the key `hold-3012`.

**Likely cause.** Text also matches IDs and messages, whose digits differ from run to run. The other verdict was not
saved, so this is not shown, and the odds of it are only about 1 in 1,000. A reading of the page's `search` found no
race.

**Change.** The test now searches for `d-3012`, which is still only part of the key, and cannot be in an ID or a time.
If it fails again, the console is at fault.

A second model has since read the change, and the page's searches, and found no race either. The first failure cannot be traced any more.
