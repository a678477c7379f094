# N5: a 422 listed only 100 refused lines, and its retry claimed them as accepted

State: fixed

**Found by** a tester of the core, a model, which checked clients' records against the promises on real processes.

**How it showed.** A post with 150 late lines listed 100. Sent again, it got `"accepted": 150` and an empty list.

**Cause.** The list was cut. The lane keeps only a count of a source's refusals, and the node worked `accepted` out from this try's.

**Fix.** Every refused line is listed. An answer to a retry that may have had refusals leaves `accepted` out.

**Test.** `TruthfulAnswersTest.everyRefusedLineIsListedAndARetryClaimsNoneAsAccepted`.

The tester's script passes for the long list. For the retry it looks for a count, and now finds none, which its report had named as a right answer.

**Cost.** `accepted` is no longer in every 422. A source that has ever had a refusal gets that answer for every retry, since the lane does not keep which events they were.
