# N2711: one team's file got another's posts refused

State: fixed

**Found by** a tester, which is a model, with `finds/teams/one_team_blinds_another.py` and `finds/verdicts/lookup_origin_condition_field_not_required.py`.

**How it showed.** A rule that read a field which nobody sent yet, or 2,100 event types, got another team's posts refused. A field that only a looked-up event's `if` read was not needed at all, which gave a false violation.

**Cause.** All rules got an event through one type, with one set of needed fields. `Rule.fieldsUsed` left out an origin's condition.

**Fix.** From level 2, `Linker` works out the needed fields for each team, with that condition. Only an operator may take the cluster past 2,048 event types.
Refusing such a rule was the other option. But an owner with no rules could then never make a field readable.

**Test.** `TeamRulesTest.anEventThatLacksANewFieldIsAGapOnlyForTheTeamThatReadsIt`, `ProgramTest.aFieldThatOnlyALookedUpEventsConditionReadsIsNeeded`.

**Cost.** An event is routed once for each different set of needed fields. The gap is for all of that team's own rules on the event, and `apply` tells it so.

## A spelling that others already post

In case `declare`, a team declared `debug`, which another team's service had always posted. Each of that service's posts then got 400.

**Fix.** `SpellingClaims` refuses a team's first declaration of a spelling that lanes have logged, if the cluster has files of others. An operator may apply it, and a team may bring back what it once declared.

| Not used | Why |
|---|---|
| Making the new event's fields dispensable | A token with `--types` would still get 403 |
| Ignoring such lines as before | An acknowledged event of a declared type would vanish with no gap |
| Refusing only if the sender has other teams' types too | Posts without times have no source that lists types |

**Test.** `TeamRulesTest.onlyAnOperatorDeclaresWhatIsAlreadySentButATeamMayBringBackItsOwn`. All three cases of the script and their controls pass.

**Cost.** A team that sends a new event before declaring it needs an operator.

**Left.** Lanes keep 64 undeclared names of a post, and 4,096 names in all. A spelling that only ever came beyond those is not known, and is treated like one that is first sent after its declaration: a post that does not fit is refused, and is a gap.
