# N8653: a cursor from before a failover gave an empty page, though a verdict lay after it

State: fixed

**Found by** a model that ran `NotificationsTest` under `shake --hogs 2 --pause 1,3`, with seed 654998, at 9a7b8eba. The class had passed so at 35c6abf4.

**How it showed.** In `alertmanagerNotifiesThoughItWasDownAndThenRestarts`, Alertmanager had notified of the violation. `GET /v1/verdicts` from the cursor in its link then had an empty body, where it should have that violation.

**Cause.** The verdict log also has entries with no verdict, such as couriers' progress and the one that each question about its end adds. A failover ends a segment, and one read from the disk stops at a segment's end.
Without `wait_ms`, the route read once. So a cursor with only such entries left in its segment gave 200 and no verdict, with `Slicewatch-Next` short of `Slicewatch-End`. 0.4.0 has the same loop.

No verdict was lost, and a reader that follows the cursor to the end, as the console's page for the link does, got them all. But the manual spoke of an empty page before the end only under a filter, so a reader could take one for the end.

The failed run's node logs and headers were not kept, so it is not proved that it had a failover. One process of that case was paused three times, for up to 2.9 s, and a forced failover gives the same answer.

**Fix.** The route reads on while it has found no verdict and is short of the end, as it already did within `wait_ms`. It passes only entries that the reader's next requests would have passed, so no verdict is skipped or repeated.
It costs one more peek and read for each such stretch, and nothing where a page has a verdict or reaches the end.

Reading on in the log's primary was not tried: it would change the simulator's histories, and couriers follow the cursor anyway. Making the test follow the cursor would have left the misleading page.

**Test.** `PagesAcrossFailoverTest` kills the primary between a cursor and a violation. Without the fix it got an empty page, with the next cursor at 8 and the end at 19. It uses real processes, since the simulator has no HTTP routes.
Its first version passed without the fix: it left one entry after the cursor, which seems to have moved to the new segment because the backup did not yet know that it was committed. It now leaves two.
`NotificationsTest` is unchanged, and [passed with the same seed](../shaken-tests.md), which does not repeat the same pauses of the same processes.

**Left.** A page that has only endings is empty without `endings=true`, as under a filter. The manual now says so.
