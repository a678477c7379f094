# Clock bounds after a stall

## The problem

The first readings of the cluster's clock after a stall meet everybody's backlog, and so are loose. One that is used bounds a whole backlog, and wide bounds make suspects and cost CPU.
A study saw bounds of 500 ms after a pause of 20 s, where drift explains 25 ms. It ran 500,000 events a second from six cores of load ([N5300](bugs/N5300-a-stall-widens-clock-bounds.md)).

## The options

| Option | Why not, or why |
|---|---|
| Count the present patience from the answer, and not the question | That patience is twice the reading's looseness, so a reading of 400 ms would be used after 0.8 s, still in the rush. Not built |
| Wait half the stall, up to 3 s, after stalls of 3 s or more | The study's trial, which cut 500 ms to between 95 and 250. It has a step at 3 s |
| **Wait half of what the stall lasted beyond 2 s, up to 3 s** | Chosen. A failover waits no longer than before, and a good reading ends the wait at once |

## Measured

Three nodes of one core each, and `bench` on a fourth, at 220,000 events a second from 4,000 sources. All nodes were stopped for 10 s, and later for 20 s. The machine was shared, with a load of 30 to 90.
A temporary patch recorded the greater bound of every eighth event, as sent. The builds ran alternately, three times each. "After" also has the fixes of N4184, N105, N3972 and V16. Figures are in ms, from the best run to the worst.

| Events emitted | Median, before | After | 99th percentile, before | After | Greatest, before | After |
|---|---|---|---|---|---|---|
| In healthy running | 2.6–3.1 | 2.6–3.1 | 8.3–10.3 | 8.3–9.3 | 17–21 | 19–21 |
| In the pause of 10 s | 23–25 | 23 | 29–31 | 29–31 | 37–50 | 37–45 |
| In the pause of 20 s | 27–29 | 27 | 54 | 54 | 59–75 | 59–75 |

**Healthy bounds did not change. Nor did those of a pause, since this setting does not show the bug.** One core of load makes too small a rush. Four more runs of the old build, at 150,000 to 350,000 events a second, had
greatest bounds of 50 to 199 ms. So the gain rests on the study's trial and on tests with scripted readings, and has yet to be measured under a heavier load.

## Not explained

`bench` counted false alerts in four of those six runs: 46,366, 0 and 18 before, and 0, 41,048 and 122 after. Its own output was not kept. The load had one core, which other work shared, so it may itself have emitted
events after their deadlines. That was not checked.
