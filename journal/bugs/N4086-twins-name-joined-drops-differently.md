# N4086: twins can give a suspect's joined drops different IDs

State: open

**Found by** seed 8000000353 of the simulator.

**How it shows.** A rule with look-ups has had many drops. Two copies publish the same suspect, with the same ID, message and evidence. Its third gap, which stands for the rest of the drops, has the same times in both but another ID.

**Cause.** `Drops.merge` makes that ID from its parts and their order. Why the copies joined different drops, or in another order, was not traced, and no fix was tried.
From reading, a dismissal of the stored ID would then end the doubt on only one of them.

**Test.** The seed is in `seeds.csv`, where it is expected to give this message.
