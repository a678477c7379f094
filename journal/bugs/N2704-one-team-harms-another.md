# N2704: one team could make another's rule fail, or undo an operator's suspension

State: fixed

**Found by** a tester, which is a model, with `finds/teams/owner_breaks_other_teams_rule.py` and `finds/teams/team_reaches_past_its_own.py`, case `resume`.

**How it showed.** An owner changed a `from` or added a `new key`, and another team got false violations. A team resumed what an operator had suspended.

**Cause.** `TeamBounds` compared only rules' keys, which leave those out. `Requests.suspend` did not ask who had suspended.

**Fix.** While another team uses an event, its owner cannot change a spelling or a sum, add `new`, or drop `optional`. Neither a team's `resume` nor its edit ends an operator's suspension.

**Test.** `TeamRulesTest.norCanItChangeWhatAnEventMeansToThem`, `aTeamCannotUndoAnOperatorsSuspension`.

**Cost.** Such edits need an operator. A team can still remove a suspended rule and add it anew, as it can add any rule.
