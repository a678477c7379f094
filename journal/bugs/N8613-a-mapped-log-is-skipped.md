# N8613: a log that is written through a memory mapping was skipped, with no gap

State: fixed

**Found by** a tester, which is a model, on real processes: five false violations of five.

**How it showed.** The logger extended its file with 32 MiB of zeros and filled those in, as Log4j 2's `MemoryMappedFile` does. Every line past the first 4 KiB was lost.

**Cause.** The agent read the zeros as blanks, and moved its offset past them.

**Fix.** `WrittenPart` ends a file where its last zeros start, for listing, reading and the first start alike. It searches at each listing, since filling in changes neither length nor time.
The end is found before the bytes are read, so a read cannot see a hole that the writer is about to fill. Zeros that data follows are still blanks.

**What failed.** The first fix looked on only from the last end. A model then killed a real Log4j, which goes on at the file's old length, 32 MiB further: five false violations of five again.
Remembering earlier lengths would miss one that an absent agent never saw. So the search goes back from the last part that is no hole, which `SEEK_DATA` gives, and remembers nothing.

**Test.** `UnendedLinesTest.aLogThatIsExtendedWithZerosAndFilledInIsRead` and `alsoIfItsWriterCrashesAndGoesOnBeyondTheZeros`.

**Cost.** One byte is read when a file's length changes. A mapped file costs a few calls at each listing, or a reading of all its last zeros if they are no hole, or its file system shows none.

That reading was at first repeated for each 128 KiB of a backlog. It is now made once for a listing, into one buffer (`UnendedLinesTest.zerosThatAreNoHoleAreReadOnceForABatch`).
Reading only when the length or time changes was not used: neither need change, and the promise would pass the line.
