# N2724: requests at once lost a quota, passed one, or left files without a team

State: fixed

**Found by** a tester, which is a model, with `finds/teams/requests_at_once_break_quotas.py`. A team got 29 destinations
against a quota of 10.

**Cause.** Routes read the settings, checked, and then set a value blindly.

**Fix.** `ClusterAccess.changeValue` sends a hash of the settings and rules that it decided on. The leader refuses if
they have changed, and the route decides again. The map's version would not do as the basis, since every checkpoint
raises it. The leader also refuses a new file of a team that does not exist, and keeps room for revocations that teams
cannot use up.

**Test.** `TeamRulesTest.ofTwoChangesThatWereDecidedOnTheSameSettingsOneIsOvertaken` and
`aTeamThatHasJustBeenRemovedGetsNoFiles`.

**Cost.** A leader of 0.2.0 ignores the basis.
