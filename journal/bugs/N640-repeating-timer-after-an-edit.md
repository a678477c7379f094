# N640: after an edit, a timer that fails again and again is reported only once more

State: open

**Found by** `EditsKeepTheirPromiseTest`, in one of 95,521 edits of random rules.

**How it shows.** An instance is in `after 7s fail -> same_state` when its rule is changed. It fails once more and ends. If the new text, had it seen the key's past, would fail at one of the later deadlines too, that has no verdict.

**Why it stays.** The key has just been reported, for the same silence. To go on would make suspects for ever of an edit that was meant to end them, and to refuse the edit would stand in the way of mending a runaway rule.

**Test.** `EditsKeepTheirPromiseTest.soIsEachLaterFailureOfATimerThatStartsItselfAgain` is expected to fail.
