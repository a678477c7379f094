# N2711: one team's file got another's posts refused

State: partly fixed

**Found by** a tester, which is a model, with `finds/teams/one_team_blinds_another.py` and `finds/verdicts/lookup_origin_condition_field_not_required.py`.

**How it showed.** A rule that read a field which nobody sent yet, or 2,100 event types, got another team's posts refused. A field that only a looked-up event's `if` read was not needed at all, which gave a false violation.

**Cause.** All rules got an event through one type, with one set of needed fields. `Rule.fieldsUsed` left out an origin's condition.

**Fix.** From level 2, `Linker` works out the needed fields for each team, with that condition. Only an operator may take the cluster past 2,048 event types.
Refusing such a rule was the other option. But an owner with no rules could then never make a field readable.

**Test.** `TeamRulesTest.anEventThatLacksANewFieldIsAGapOnlyForTheTeamThatReadsIt`, `ProgramTest.aFieldThatOnlyALookedUpEventsConditionReadsIsNeeded`.

**Cost.** An event is routed once for each different set of needed fields.

**Left.** Case `declare`: a team that declares a spelling which others post undeclared still gets their posts refused. The gap is for all of a team's rules on that event, not only those that read the field.
