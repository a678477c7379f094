# N745: a suspended source refuses a good tag, and its later drops are placed too early

State: open

**Found by** the simulator, in seed 121000333, which breaks `NO_FALSE_VIOLATION`.

**How it showed.** A source with exact times of its own was suspended, so its idea of cluster time was stale. It refused a tag as over 1 s ahead, though that was only 76 µs ahead of the truth.
The tag would have lifted the source's next events, which were dropped, past a `hold`. Without it they lie before the hold, which is then a violation.

**Two readings.** The model that traced it took the violation for true, since the drops were before the hold by their own times and in true time. It changed the check to ignore such a tag.
A model that reviewed this refused it: a tag may be refused only if it is ahead of the *cluster*, so the new check copied the product's mistake, for stamped sources too. The change was undone.

**Test.** That seed is expected to fail. No fix was tried.
