# N4201: the console's filter once kept a verdict too many

State: fixed

**Found by** `ConsoleTest`, once, at commit a615605d. With the text `3012`, the list kept both verdicts for 60 s, though
only one has the key `hold-3012`.

**Likely cause.** Text also matched any part of an ID, whose digits differ from run to run. The other verdict was not
saved, so this is not shown, and the odds of it are under 1 in 1,000. Two readings of the page's `search` found no race.

**Fix.** That cause is a fault whether or not it was this one: among 10,000 verdicts, a search for four digits of a key gave about four others.
Text is now sought in IDs only if it has 8 characters or more. `ConsoleTest` searches for `d-3012`, which cannot be in a time either.

**Test.** `ConsoleListsTest.aFewDigitsAreNotSoughtInIds`.

**Left.** The first failure cannot be traced any more.
