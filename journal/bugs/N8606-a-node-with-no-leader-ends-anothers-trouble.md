# N8606: a node with no leader resolved the alert of a trouble that lasted

State: fixed

**Found by** a tester, which is a model, on real processes.

**How it showed.** A source was silent, and PagerDuty had its alert. A follower was cut off, stood in, and resolved that alert, which the leader never triggered again. It also opened 12 alerts of its own, which nobody ended once it was killed.

**Cause.** A stand-in's list was taken for the whole, though it sees nothing that the leader knows. And only the stand-in knew its own alerts' keys.

**Fix.** A look says whether it is whole. One that is not ends only what that node began, in Alertmanager too. In PagerDuty all stand-ins share one alert with a fixed key.
A leader resolves that when it takes over, and whenever a trouble ends, as the absence of that node does.

**Test.** `PagerDutyTest.aNodeWithNoLeaderEndsNoOthersTroubleAndItsOwnAlertEndsWithoutIt`, `AlertmanagerTest.oneWithNoLeaderEndsOnlyItsOwn`, and the tester's script.

**Cost.** One more call when troubles end. A cluster with no leader is one page that lists its troubles, where it was one for each.
