# N7703: `rules backtest --fresh` stayed fresh when its start was moved

State: fixed

**Found by** a tester, which is a model, on real processes.

**How it showed.** Nothing had happened before `--since`, but the rule read a field that was declared later. The backtest started there, missed a hold, and called its capture a violation.

**Cause.** The option applied to whichever stretch came first. A declaration, retention or a hole may each move that.

**Fix.** It applies only to a stretch that starts at `--since`. Without that option it applies to the oldest kept event, or to the first declaration of the rules' events. Otherwise the start is a gap, and a note gives the `--since` that would say more.

**Test.** `BacktestTest.aStartIsNotFreshIfItIsLaterThanTheTimeThatWasCalledSo`.

**Cost.** `--since 24h --fresh` has a gap on a cluster that is younger than that. Leave out `--since`.
