# N20: dismissing a gap did nothing once a shard had joined it to another

State: fixed

**Found by** a model that tested as an operator, on real nodes.

**How it showed.** After every gap in `gaps list` was dismissed, an account with four drops stayed in doubt. Of 40 violations behind 40 gaps, the oldest
nine were never reported.

**Cause.** A binding keeps three drops and a rule 32 closed gaps. The rest were joined under a new ID, and the parts' IDs forgotten.

**Fix.** A joined gap keeps the IDs of its parts, and ends when each has been dismissed.

**Tests.** `DropScenariosTest.dismissingEachOfABindingsDropsEndsItsDoubt`, `GapScenariosTest.gapsThatWereJoinedAreDismissedOneByOne`.

**Cost.** 8 bytes for each part, of up to 64 for a binding and 1,024 for a rule. Snapshots mark a joined gap in a way that older ones never use.

**Left.** Past those limits the older parts count as one, which only its own ID or `--all` dismisses. A joined gap does not shrink while some part remains.
