# N174: the upgrade from 0.1.0 reports the last violations again as suspects

State: open

**Found by** a model that tested the fix of [N24](N24-upgrade-changes-a-meaning.md) on real nodes. It is a regression of that fix.

**How it showed.** Under `followed by ... never both`, each violation that 0.1.0 had reported since its last checkpoint got a suspect too, whose reason starts with `upgrade:`. The violations stay, so no alert is lost or false.

**Cause.** The new release replays from that checkpoint, and `Caveats` makes suspects of those steps. They have other IDs than the stored violations.

**What was tried, on paper.** The claims of [V23](V23-violation-or-suspect-by-chance.md) do not serve: the first verdict makes them, and 0.1.0 made none. A suspect's ID is a hash of its violation's, so the log cannot work that out from it.
There are two other ways, and no time was left to test either. The suspect could carry its violation's ID to the log, through `VerdictSink`. Or the log could also index the suspect's ID of each violation that it reads back,
which doubles that work at every failover.

**Left.** All of it. `VerdictAppenderTest.aViolationOfAnEarlierReleaseIsNotFollowedByItsSuspect` is the known bug.
