# N7404: one unended line holds all of a host's rules

State: fixed

**Found by** a tester, which is a model, on real processes of a32f0e7a, and by another from reading.

**How it showed.** A container had a progress bar on stderr and went on logging to stdout. Another container's violation had not come after 45 s. Dots in a plain file did the same.

**Cause.** No line was taken while either stream had an open piece, and any growth of the file restarted the wait.

**Fix.** Open pieces are part of the mark, so reading goes past them, and they pass to the next file at a rotation. An unended line holds the promise only if it starts like an event, and only for
`--max-delay` from its start: a slower one would be late anyway. A last piece keeps the runtime's time.

**Test.** `UnendedLinesTest`.

**Cost.** The state has up to 1 MiB for each open piece. An event that is written more slowly than the delay is now a gap, where it was waited for.
