# The record check, before 0.5.0

Two models that had written none of the fixes recorded what clients sent and got back while nodes failed under load, and checked the record with an oracle that shares no code with the product. Each run had a new seed and four cores, on a machine with a load of up to 198.

**No run had a false or lost verdict, or a wrong total. The check does not hold whole,** since it still fails on the first two rows.

| What failed | Seen | State |
|---|---|---|
| A node's pause counted twice in a stated wait, and true violations were withdrawn | In a run with power cuts, and in two of two by a script | Open, as [N8904](bugs/N8904-a-pause-counts-twice-in-a-stated-wait.md) |
| After 55 s of outages, posts got 429 for 4 s, with checking only 75 s behind | Twice | Open, as [N9111](bugs/N9111-posts-are-refused-while-older-events-are-taken.md) |
| Twins said that they differ | Once, and by a script | Fixed, as [N8961](bugs/N8961-twins-differed-after-a-resumption.md). That seed and the script then passed once each |
| A twin trailed by over 45 s for too long | Twice | Once the checker had added up three twins' trails. The other is untraced, and may be that or [N8852](bugs/N8852-a-resting-twin-forgets-what-its-events-cost.md) |
| A race at a deadline was called needless | Twice | The checker left out the deadline's own bound |
| Needless gaps for log agents, and a slow recovery | Once each | Their cores were starved. Both passed on other seeds. One race suspect of the first is untraced |
| In rolls from 0.4.0, pages of instances and the order of endings | Three runs | They match 0.4.0's N6058 and N7602 |

The first model ran the 16 scenarios for backlogs, chaos, failovers and feeds at `118eb36e` and `3249a918`, and 12 passed. The second made 22 runs of 17 scenarios from `200d5d5d` to `abf1efd8`: 15 passed, 4 failed, and 3 could not start, for mistakes in their set-up.
At `58cb3708`, the run with power cuts and the backlogs with a kill, a pause, restarts and stragglers passed on new seeds. The backlog with random faults failed on N9111 alone.

## After the last fixes

At `01c4eccf`, 16 scenarios ran once each on new seeds, eight at a time, with the second model's checker. One who had written a fix started them. 13 passed, and none had a false or lost verdict, or a wrong total.

| Scenario, seed | What failed | Cause |
|---|---|---|
| A backlog with a turnover of nodes, 911577859 | A node stopped by itself. The lists of verdicts with and without endings then differed | [N9112](bugs/N9112-a-small-node-ran-out-of-heap-in-a-turnover.md). The lists are not traced |
| Random faults on three nodes, 669822401 | 27 true violations were withdrawn, by a gap that began 9.4 s before a pause of 10 s | It fits N8904 |
| Random faults with a crowd, 456176937 | One certain failure was a `window:` suspect | Not traced |

## Changes to the checker

The second model read those of the first, and a third read the second's. All 12 faults that were planted in a record still fail it.

| Change | Reading |
|---|---|
| A twin may trail by 180 s while alerts are late | Rejected, as looser than the promise |
| A deadline's bound excuses a race | Narrowed to the deadlines that the first event starts |
| Low disks excuse a refusal to stop | Narrowed to while a node runs 0.4.0 |
| Each twin's trail is timed apart | Accepted |
