# N3962: `restore` forgets what running senders rely on

State: fixed

**Found by** a tester, which is a model, with `finds/versions/restore_forgets_what_senders_rely_on.py`. This is its
account. Each case showed in two runs of two, and each control passed.

| Case | After the restore |
|---|---|
| `delay` | A sender had announced `max_delay_ms`. Its next timely batch gets 422. The 19 holds that it settles are violations, and are then withdrawn |
| `field` | A field had been added that no rule reads. Every post without it gets 400. The true violation is only a suspect |
| `rename` | A bridge's `types` has an event's former name. Every post gets 400. 19 settled holds are violations, and are then withdrawn |

**Cause**, from reading. `BackupRoutes.Contents` has only the last files and the settings. Fields that may be left out
(`Linker.commonFields`) and `Renames` come from the history of changes. Delays are kept by the lanes (`SenderDelays`).

**Fix.** A backup has `former_declarations` and `delays_ns`. The first becomes a setting that never changes, and is set before any rules are. Every program is linked with it, and the next backup passes it on.
The lanes tell their delays, and a restore announces them before it applies the rules. A cluster at level 1 refuses a backup with former declarations, since a node of 0.2.0 would link another program.

| Not used | Why |
|---|---|
| Applying the old declarations one by one | Senders would be refused under each, and a long history would take minutes |
| Keeping delays in the map | Any post could then make the controller write |
| Failing the backup if no lane answers | That cluster needs one most. It has `delays_unknown`, and both commands say so |

**Test.** `StopAndRestoreTest.aRestoredClusterTakesWhatSendersSentBeforeAndPassesThatOn` and `RenamesTest.formerNamesAndAddedFieldsOutliveAnyNumberOfRestores`. They use the new members, and were not run without the fix.
The first found [N4060](N4060-rename-requires-an-added-field.md). The script's three cases and their controls pass.

**Cost.** 0.2.0 refuses a backup that has a new member, until that is deleted from the file.

**Left.** A backup that 0.2.0 wrote has none of this, and the manual says what to do. Not tried: a Java emitter that lacks the field, a token with the old name, and delays after `give-up`.
