# N1200: a replaced text's false violation was not withdrawn

State: fixed

**Found by** a model tester, who looked for code that takes a rule's triggers for all of its events.

**How it showed.** An instance is live at an edit, and times out under the old text. Once that text has stopped, a newcomer brings an event from after the edit that would have averted the timeout. The violation stood.

**Cause.** A stopped text left such news to the newest one, which still knows which gaps were allowed for, if that had all its triggers. But a text passes on only news of events that can change its own instances.
So nobody did if the new text only reads the event, or if the old one looked it up and the new one does not, as after sources have begun to send the field.

**Fix.** The newest text must also have the same look-ups, and be changed by each event that changes the old (`RuleVersion.heedsAllEventsOf`). Otherwise every late event is news to the old one.

**Wrong guess.** That only look-ups had this. The first fix left the case without them failing.

**Beside it.** For the same reason, `rules apply` did not say that a rule's past is a gap if only a looked-up type had one. The verdicts were right.

**Tests.** `WithdrawalTest.andThoseOfAStoppedTextWhoseLookUpTheNewOneLacks` and `andThoseOfAStoppedTextToWhichTheEventMattersMore` fail without the fix. In the first, an earlier true violation stands.
`TeamRulesTest.aTeamIsToldOfThePastOfAnEventThatItsRuleOnlyLooksUp`.
