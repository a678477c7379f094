# N4100: a rename that frees a name for another spelling gives the old text false violations

State: fixed

**Found by** a tester, which is a model, with `finds/edits/reused_name_misleads_old_text.py`.

**How it showed.** One edit renames `capture` to `card_capture from "capture"`, and gives the name `capture` to another spelling. A hold that was open, and is captured in time, gets a violation with no gap.
The same happens with a field: the old text reads the other member.

**Cause.** Old texts get events and fields by name. `DeclarationHistory.choose` and `together` give each name only its newest spelling.

**Fix.** `apply` refuses an edit that hands a name's spelling to another name and keeps the name, while an old text would get that event (`ChangeHazard.ofReusedNames`). It also does so if that takes two edits, and with `--fresh`.
Reading each line once for each text would not help emitters, which go by names.

**Test.** `TeamRulesTest.aNameThatAnOldTextUsesIsNotGivenToSomethingElse` failed before. Both cases of the script pass by the refusal, and their controls pass.

**Cost.** The refusal does not ask whether the old text reads the field.

**Variants (N4162).** A second tester, also a model, got false violations by renaming an event and then changing its `from`, and by removing a field and bringing its name back with another `from`. Both second edits are now refused while an old text would get the event.
`TeamRulesTest.norDoesASecondEditTakeItsRecordsOrGiveItAnotherField` found a hole in that fix: a node that did not know the first edit's time yet took no text for old. Every text but the newest now counts. The three cases of `old_text_keeps_a_dead_spelling.py` and their controls pass.
