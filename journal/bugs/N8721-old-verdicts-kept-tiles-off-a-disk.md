# N8721: a rule was suspended while old verdicts held the disk

State: fixed

**Found by** a model that read the unreleased fix of [N7305](N7305-room-for-checkpoints-costs-verdicts.md). The simulator then showed it.

**How it showed.** Verdicts had filled their share, with 202 MiB. A rule then kept 135 MiB of texts on nodes with 32 MiB of memory. Its cold pages found no room, and it was suspended, while about 170 MiB of verdicts stayed.

**Cause.** For an hour, verdicts made way for a grown state only if under 416 MiB would be left. Tiles and cold pages stop at 512 MiB.

**Fix.** When either asks for room on a disk with under 1 GiB, `DiskBudget` counts the states as grown for good. Verdicts then have the share that they had before N7305. No message changes.

**Not used.** Always leaving tiles their 512 MiB. A burst that stays in memory would then cost verdicts on a small disk again, which is N7305.

**Tests.** `SmallDisksTest.butOldVerdictsMakeWayForTilesBeforeARuleIsSuspended` and `DiskBudgetTest.orIfTilesAskForRoomOnADiskThatIsNearlyFull` fail without the fix. The first has cold pages, and no tiles of rings, which ask in the same way.

**A wrong guess.** The first draft of that test kept 250 MiB, and failed with the fix too, with verdicts down to their least 32 MiB. A cold page is also in the checkpoint and in the room kept for the next, so that state could never fit.
Input stalled after about 8,000 instances without the fix, and 11,000 with it. The test has 9,400, at the same rate and with the same checks.

**Cost.** On such a disk, verdicts lose half of the state's growth at once, and not after an hour.

**Left.** The verdict log waits 10 s for a roomier disk before it deletes any. Tiles that grow by over 50 MB a second may have to wait for some of that.

**A second reader,** a model, found the test's smaller state justified, since the first could not fit above the documented floor. It would have the test also demand that nothing is dropped, and that verdicts shrank. That is not done.
