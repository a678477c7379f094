# N3904: one slow upload puts another team's rules in doubt

State: open

**Found by** a tester, which is a model, at commit de8db0ce, with `finds/teams/slow_upload_blinds_another_team.py`, in 2
runs of 2. Its control passes, and so does 0.2.0: the fix of N2410 caused it.

**How it showed.** A token with `--types swipe` stalled a post without times for 4 s. Another team's rule got about 60
`inconclusive` verdicts, and its true violation 10 s later was only a suspect.

**Cause,** from reading. `Arrivals.keptOutSince` carries no types. N2410 accepted that because such a client "can
already make a gap", but this token could do so only for its own types.

**Fix to try.** Limit the gap to the token's types. None has been tried.
