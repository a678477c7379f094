# N2816: a window ignored `new key`

State: partly fixed

**Found by** a model that tested release 0.2.0, with `finds/verdicts/window_ignores_new_key.py`.

**How it showed.** A card that was minted nine days after a gap had only suspects, for the window's 30 days.

**Cause.** Doubt always reached back by the window's whole duration.

**Fix.** A binding that is minted within reach of a gap keeps that time, and its doubt reaches no further back. It waits for [level 2](../doubt-and-levels.md).

**Test.** `IndirectDoubtTest.aGapBeforeAKeyWasMintedIsInNoneOfItsWindows`. **Cost.** An entry for each key that is minted in that time.

**Left.** A key that a parent's event mints: its children's certain violations are suspects. Windows are kept by whole binding and see no parent's event, so each shard of the parent would need an entry for it. `aGapBeforeAParentWasMintedIsInNoneOfItsChildrensWindows` is expected to fail.
