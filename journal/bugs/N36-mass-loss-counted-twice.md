# N36: 600 refused lines were reported as a mass loss of 1,200

State: fixed

**Found by** a model that was asked to break the fix of L18, which caused it. No release has it.

**Cause.** That fix gave a type several readings. A line with no readable keys became a lost event for each reading of its type.

**Fix.** It becomes one for each name.

**Test.** `JsonAcrossChangesTest.aLineThatCannotBeReadCountsOnceHoweverOftenItsTypeHasChanged`.

**Cost.** None.
