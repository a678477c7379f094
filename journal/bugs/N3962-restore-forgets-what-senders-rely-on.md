# N3962: `restore` forgets what running senders rely on

State: open

**Found by** a tester, which is a model, with `finds/versions/restore_forgets_what_senders_rely_on.py`. This is its
account. Each case showed in two runs of two, and each control passed. No fix has been tried.

| Case | After the restore |
|---|---|
| `delay` | A sender had announced `max_delay_ms`. Its next timely batch gets 422. The 19 holds that it settles are violations, and are then withdrawn |
| `field` | A field had been added that no rule reads. Every post without it gets 400. The true violation is only a suspect |
| `rename` | A bridge's `types` has an event's former name. Every post gets 400. 19 settled holds are violations, and are then withdrawn |

**Cause**, from reading. `BackupRoutes.Contents` has only the last files and the settings. Fields that may be left out
(`Linker.commonFields`) and `Renames` come from the history of changes. Delays are kept by the lanes (`SenderDelays`).

**Left.** Save all three, in a new version of the backup, and give them to the new cluster. `Program.ofPastEvents`
already takes the added fields. Not tried: a Java emitter that lacks the field, a token with the old name, and delays
after `give-up`.
