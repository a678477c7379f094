# N7611: a team could resume a rule that its quota had suspended

State: fixed

**Found by** a model, by reading. Each `rules resume` gave it another 60 s over the quota.

**Cause.** The controller refused a team only what an operator had suspended.

**Fix.** It refuses what a quota has suspended too, also after a backup is restored.

**Test.** `TeamRulesTest.aTeamThatStaysOverItsQuotaLosesOnlyItsDearestRule`.

**Left.** An edit still starts the rule, since that is how a team mends it. Refusing it would stop nothing: a team can add the same text under a new name.
