# N7011: a pattern was treated as a spelling, though it picks records

State: fixed

**Found by** a model that read `rules` and `engine` of 0.4.0, and showed each case on real nodes. All four gave false violations.

| How it showed | Cause | Fix |
|---|---|---|
| A log line had a job's key and no `msg`. It counted as a dropped `failed` and a dropped `finished`, both for certain | `Selector` let through what did not surely misfit. That is right for an `if`, which is in every guard, and unknown there for a drop. A pattern is in no guard | A record becomes an event or a drop only once each pattern is known to fit. Otherwise it is wrong, and its gap has no keys |
| After an edit renamed a field with a pattern, a record with no `msg` was accepted as the event | No rule read the field, so it was dispensable, and nothing tried the pattern | The same |
| After a pattern was replaced by an `if`, the old text took every record of the spelling | Patterns came from the newest declaration alone, and conditions from each. The old one was left with neither | An old pattern stays unless something has taken its place: `EventDeclaration.patternsBeside` |
| An event was renamed, and then its pattern was edited. The old text kept the old pattern, and missed a shipment | The check of reused names compared only the event's own spelling | `apply` refuses to move a pattern, or an optional field, that a former name still reads |

**Not used: compiling a pattern to a hidden condition.** It would keep the keys of a record that lacks its text. But the condition must be true for emitters, which send the value and no text, and unknown for drops.
No expression is that, so five evaluators would need a new one. It would also be part of each rule's key, so every stored rule with a pattern would become a new version, with a past. The reader knows whether a
pattern fits, so it need only not guess.

**Not used: refusing to trade a pattern for an `if`.** Users could then do that only by forgetting the rule's instances.

**What the first fix missed.** A new tester, a model, broke it twice. An old pattern stayed only if its field was gone, but a key's field never goes, so the third case stood for a pattern on a key. The condition is deleted.
And a rename and a new pattern in one edit were still taken. That cannot be told from removing one event of a spelling and adding another, so both are now refused while an old text reads the first. Adding the new event first is taken.

**Tests.** `PatternsAsConditionsTest` reads the two forms against each other, and `RefusedEditsTest.movingWhatTheFormerNameOfAnEventStillReads`. They fail without the fix.

**Cost.** A record that lacks a pattern's text doubts every key for an instant, where one that lacks a field of an `if` doubts only its own. In a file, a `lost` line without that text is now an error.
After a trade, an old text also gets the records that only the new `if` picks, as it would with an edited pattern.
