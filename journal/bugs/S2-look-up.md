# S2: Look up said "ended, or never began" of a live key, and showed doubt as certain

State: fixed

**Found by** a model that used the console in a browser, and by a model's review of the server.

**How it showed.** While a rule was behind, a key that had just been opened "has ended, or never began". A key in doubt had a plain state. `inspect --limit 0` said that a
live instance did not exist.

**Cause.** Only instances carried the time up to which their rule had been judged, so an empty answer had none. The page ignored `in_doubt`, and was drawn once.

**Fix.** Every answer has `as_of`, and the page and `inspect` say it. The page shows doubt with its gaps, and refreshes. A limit of 0 is refused.

**Tests.** `ConsoleDoubtTest.lookUpFollowsAKeyAndSaysHowFarItIsJudgedAndWhetherItIsInDoubt`, `TruthfulAnswersTest.inspectShowsEveryInstanceOfEveryTextThatRuns`.

**Cost.** An open Look up page asks the shards every 2 s.
