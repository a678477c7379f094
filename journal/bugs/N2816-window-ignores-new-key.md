# N2816: a window ignored `new key`

State: fixed

**Found by** a model that tested release 0.2.0, with `finds/verdicts/window_ignores_new_key.py`.

**How it showed.** A card that was minted nine days after a gap had only suspects, for the window's 30 days.

**Cause.** Doubt always reached back by the window's whole duration.

**Fix.** A binding that is minted within reach of a gap keeps that time, and its doubt reaches no further back. It waits for [level 2](../doubt-and-levels.md).

**Test.** `IndirectDoubtTest.aGapBeforeAKeyWasMintedIsInNoneOfItsWindows`. **Cost.** An entry for each key that is minted in that time.

## A key that a parent's event mints

Windows are kept by whole binding, and saw no parent's event. Such an event now leaves its time in empty windows of the parent's own, in each shard that has the parent. A child takes the time from there at its next step.
Reading the parent's row would have needed no entry, but a parent may have none.

**Test.** `aGapBeforeAParentWasMintedIsInNoneOfItsChildrensWindows` failed before. A gap that lasts past the minting still gives a suspect.

An event that has no `set` or arrow in the rule reaches only one of its children's shards, and so mints nothing for them.
