# N3402: a test of the examples failed on Saturdays and Sundays

State: fixed

**Found by** CI, on a Saturday.

**Cause.** `ExamplesOnAClusterTest` plays its trace at the present time, and demands that every example is broken. One
example counts weekdays, and at a weekend none pass.

**Fix.** The test moves that rule's weekend three days from today. So it now runs every day as it did from Monday to
Friday.
