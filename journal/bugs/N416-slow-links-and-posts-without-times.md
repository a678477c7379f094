# N416: two scenarios of the check of promises fail, for causes that were not traced

State: fixed

**Found by** that check on real nodes, in two runs each, on a busy machine.

| Scenario | How it showed |
|---|---|
| One node's links are slow for long | Some posts without times were accepted, and also reported as late, which gave 49 needless doubts. [N336](N336-post-at-a-delayed-gaps-end-is-late.md) was taken for the cause, but its fix did not end it |
| Applications start during an outage | 90 s after the last fault, lanes still waited for retries of posts. Two true violations had not been delivered when the run ended. In the first run a killed application's last events were refused as late |

**Fix.** The first is probably [W11](W11-accepted-post-called-late.md). The wait of the second is gone, since [no lane stands still for retries](../post-leases.md). Each scenario then passed, in one run.
The killed application's late events were not traced, and did not come again.

**Test.** `PostLeasesTest`.
