# N7200: five values kept their shape and changed their meaning after 0.4.0

State: fixed

**Found by** a model that read every change to the main code since a32f0e7a. That work was written while level 3 was unreleased. None was seen on real processes.

**How each would have shown.**

| Value | The change | Beside 0.4.0 |
|---|---|---|
| An OTLP record's hash | Shifted by a bit to make room for a flag, under the same version 2 | A retry that reached a receiver of the other release counted twice, which is a false violation |
| The answer to a second process with a node's ID | The byte `0x8D` came to mean "replaced", and lost the map's version after it | A true successor that met a node with an old map exited with 2, and was told to empty its folder |
| A spool's note without a reading | Its offsets were the least and the largest `long` | An adopter of 0.4.0 adds a moment to them. The sum overflowed, and its bounds allowed for no slew |
| How often a large cluster's nodes probe the clock | Once a second, where it was five times | A leader of 0.4.0 dates a jump of its clock 0.5 s back, which would have been too little |
| The log agent's marks | Format 2 ignored format 1 | An upgraded agent lost its place, which is a gap |

**Cause.** `ReleasedShapesTest` sees only names and types. Its file had also been frozen again on unreleased code.

**Fix.** The hashes are those of 0.4.0 again. A batch lists its records with no identity apart, and a line carries that in place of its absent tag. The answer has the bytes of 0.4.0, and only its "any version" means replaced.
The note's offsets are half as large. Probes slow down at level 4. The marks are mended with the agent's other changes.

| Not used for the hashes | Why |
|---|---|
| Version 3 | A lane keeps one bit of the version, so it would take 0.3.0's hashes for these. Each change of receiver would also be a gap |
| Another bit of the line's ID | A lane of 0.4.0 compares all but one, which is taken |

**Test.** `RepeatedRecordsTest.idsKeepTheirValuesWhileTheyKeepTheirVersion`, whose figures came from running it on a32f0e7a, `PeerHelloTest`, `ReleasedSpoolTest.aNoteWithoutAReadingProvesNothingToTheReleaseBefore` and `BesideTheLastReleaseTest`.

**Cost.** Until level 4, the leader of a large cluster gets as many probes as in 0.4.0.
