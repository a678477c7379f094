# N400: a verdict that crashed its webhook kept all others from it

State: fixed

**Found by** the model that fixed the rest of [N210](N210-set-aside-violations-starve.md), while it measured that fix's cost in virtual time. It was not shown on real processes.

**How it showed.** One verdict took the service behind a proxy down for 10 s, and the proxy answered 503. No other verdict was delivered for 11 minutes, until no new ones came.

**Cause.** What had failed alone and what was new each backed off to 15 s, in step. The bad verdict was always tried first, and so crashed the service again just before the others' turn.

**Fix.** After such a failure, what has failed alone waits until something else has been accepted, or nothing else is left, or 40 turns have passed.

**Test.** `PacingTest.aVerdictThatCrashesItsReceiverDoesNotKeepItDown`.

**Cost.** None is known. The bad verdict is never given up, so it still crashes the service after each recovery, and others wait meanwhile: 7 s on average and 45 s at most if a start takes 10 s. If it takes 60 s, they wait for minutes.
