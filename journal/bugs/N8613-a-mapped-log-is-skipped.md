# N8613: a log that is written through a memory mapping was skipped, with no gap

State: fixed

**Found by** a tester, which is a model, on real processes: five false violations of five.

**How it showed.** The logger extended its file with 32 MiB of zeros and filled those in, as Log4j 2's `MemoryMappedFile` does. Every line past the first 4 KiB was lost.

**Cause.** The agent read the zeros as blanks, and moved its offset past them.

**Fix.** `WrittenPart` ends a file where its last zeros start, for listing, reading and the first start alike. It looks on from there at each listing, since filling in changes neither length nor time.
The end is found before the bytes are read, so a read cannot see a hole that the writer is about to fill. Zeros that data follows are still blanks.

**Test.** `UnendedLinesTest.aLogThatIsExtendedWithZerosAndFilledInIsRead`.

**Cost.** One byte is read when a file's length changes, and the zeros once if it has any. A mapped file costs 16 KiB at each listing.
