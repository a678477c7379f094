# N162: after a short outage, a webhook that takes one call a second did not recover

State: fixed

**Found by** a model that tried to break the [fix of N54](N54-poison-piles-up.md), which caused it. No release has it.

**How it showed.** After 5 s of 503, every other call got 429 from then on, and alerts were up to 26 s late.

**Cause.** To catch up, the courier called twice a second while anything was set aside, and set aside at once whatever failed then. Its own haste kept both going. The docs promise one notification a second, and I had read only a comment that said two.

**Fix.** A second passes after every success. Only a status that can be about the body sets a new notification aside at once. That alone brought back delays of 50 s in the test of N54, and giving set-aside verdicts more turns did not help. So the first twelve refusals in a row are now only 0.1 s apart.

**Test.** `PacingTest.aReceiverThatTakesOneCallASecondRecoversFromAnOutage`. **Cost.** A receiver that refuses gets a short burst of calls.
