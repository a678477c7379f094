# N2718: `events` printed another slice, and both it and backtests claimed time that they had not covered

State: fixed

**Found by** two testers, which are models, with `finds/teams/events_omits_renamed_keys.py`,
`finds/teams/events_omits_recent_events.py` (N2721) and `finds/record/backtest_claims_time_that_it_did_not_judge.py`
(N2607).

**Cause.** The story looked for a field with the parameter's name, which `transfer(wallet = payer)` does not have. And
the end that both commands printed was that of the promptest event type.

**Fix.** It goes by the field that each trigger binds. The end is the time that every rule reached.

**Test.** `BacktestTest.aStoryGoesByTheFieldThatBindsTheKey`. The end has only its scripts. **Cost.** None.
