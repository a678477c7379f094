# N291: fast tagged hand-offs lost their proofs, and ran up to 1 s ahead

State: fixed

**Found by** a model that tested real processes, and by `LocalFaultsTest`. No release had it.

**How it showed.** With no fault and 50,000 tagged hand-offs a second, half of the true violations became suspects. A ring of 64 emitters ran 992 ms ahead of the clock, and 28 of 30 true violations of a bystander got no verdict.

**Cause.** An attempt to fix [V5](V5-unsigned-tags.md) signed the first tag after each lift. Each signature adds some 33 µs, and I had limited that for each source, though the lifts of a chain add up. Past the limit, tags proved nothing.

**Fix.** The attempt was undone, and the tester's script passes. **Test.** `TimeTest.aRingOfFastHandOffsStaysNearTheClockAndKeepsItsProofs`. **Cost.** V5's first case is open again.
