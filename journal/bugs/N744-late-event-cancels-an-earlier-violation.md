# N744: a late event cancels a held-back violation that was a second before it

State: fixed

**Found by** the simulator, in seed 96001353.

**How it showed.** `HELD_BACK_IS_RELEASED`: a certain failure at 7.707 s, under a silent source's gap, stayed a suspect when the source returned.

**Cause.** `HeldBack` cancelled a violation for any late event up to the end of its cause, which is the stretch in which a hidden event might have spared it. A replay widens that stretch by the worst error bounds
of the binding's steps, here by 1.07 s, to 8.781 s. The first late event counted from 8.699 s. The failure itself could not have been after 7.708 s. A gap that was announced late widened the cause in the same way.

**Fix.** A held-back violation keeps the time by which it had happened in every order, from `Edges.failedByNs`. Only late events and late gaps up to that time count against it. The same limit already decides whether a gap that starts
after a step holds it back. The time is one more field at the end of the record, in format 5 of the doubts. A record of format 4 uses the end of its cause, as before.

Cutting the cause at that time would have needed no field, and was not built. A cause may reach its gap only by being widened, and the end of that gap would then not release it.

**Tests.** `LateEventsInRacesTest.butNotAFailureThatWasSurelyBeforeIt`, which also keeps the suspect where the late event is within the bound of the failing step or of one that races with it. The seed is in `seeds.csv`, with no excuse.
