# N8600: idle rotated logs that left a listing and came back were read again

State: fixed

**Found by** a tester, which is a model, by reading.

**How it showed.** Sixty idle rotated logs were moved away for one listing, as when a mount is missing. The lines of the oldest then came a second time, as late events, which withdraw true violations.

**Cause.** Only 32 former files keep their marks, and two more for each open one. Beyond those, a file that came back was new.

**Fix.** Any bound would have the same fault, so what is dropped leaves two numbers: the latest change of such a file, and its latest event. A file that appears, and was born or last written no later, has its lines up to that event passed over.
One that is later than the promise lies in a gap. So no line is relayed twice, and none that came in time is lost silently.

**Test.** `LogFilesTest.idleRotatedLogsThatLeaveAndComeBackAreNoNews`.

**Cost.** An old file that was never read, and is moved in, is then no news either, like one that is unpacked. Its lines had broken the stated delay.
