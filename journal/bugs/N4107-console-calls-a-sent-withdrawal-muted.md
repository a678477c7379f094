# N4107: the console says that a mute kept back a withdrawal which was sent

State: fixed

**Found by** a tester, which is a model, with `finds/edits/console_calls_a_sent_withdrawal_muted.py`.

**How it showed.** A muted violation is withdrawn, and a webhook gets the withdrawal, as it should. In Chromium, that withdrawal's page says "A mute kept this from every destination". The note came with the fix of N2922.

**Cause.** `alert.js` goes by the verdict's time and binding alone.

**Fix.** A verdict with `withdraws` gets no such note.

**Test.** `ConsoleTruthTest.aWithdrawalIsNotCalledMutedSinceItIsSentAllTheSame`.
