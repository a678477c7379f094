# N7014: a longer timer elsewhere in a rule defeated the refusal of a longer count

State: fixed

**Found by** a model that read `rules` of 0.4.0, and showed it on real nodes.

**How it showed.** "2 in 2s" became "4 in 1m", in a machine that also rests for an hour after a failure. `apply` took it, and a burst that broke both texts had no verdict: the miss of [V37](V37-handing-keys-to-a-new-text.md).

**Cause.** `LongerTotals` compared only the longest window or state of each text.

**Fix.** It also compares each window, and each state in which a variable adds up, with its namesake. One with no namesake is compared with the old text's shortest.

**Test.** `RefusedEditsTest.alsoBesideATimerOrAWindowThatIsLongerStill`, which fails without the fix.

**Cost.** An edit that adds a window which is longer than the rule's shortest now needs `--fresh` or a new name.
