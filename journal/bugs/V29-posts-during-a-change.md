# V29: posts during a change of rules were read by the old declarations

State: fixed

**Found by** three testers, all models, on real processes: one that recorded clients' requests, one that changed rules under traffic, and one
that followed suspicions from reading the code.

**How it showed.** For about 0.4 s after a change declared a type or a field, and for longer on a node that had been paused, posted and relayed
events got 200 but were ignored or lost the new field. Each apply under traffic gave 19 to 116 false violations, and drops in unchanged rules.

**Cause.** Lanes route by the new rules from the effective time. Nodes decoded JSON by the change *in force*, which comes only after every lane has
reported its past. And the lane never learned which rules a post had been read by.

**Fix.** Two halves, and neither is enough alone.

- A node reads by the newest change that it knows, pending or not, together with the rules before it (`DeclarationHistory`, which L18 shares).
- Each post carries the number of that change. A lane that has logged a later marker of a change of rules answers `Post.Stale`. The node waits for the
  change and reads the same body again. Whatever a lane took before its marker is earlier than the effective time, so no post is left between.

While the node reads again, its desk goes on holding the frontier for the post and keeps its numbers. The first design let the route submit a new
post. That had two holes: the frontier could pass the post's arrival meanwhile, and a first copy that was taken just before a failover would have been
applied twice under new numbers. Answering with backpressure was also rejected, since that makes a `delayed` gap of the next post without times.

**Tests.** `JsonAcrossChangesTest.noPostAfterTheEffectiveTimeIsReadByTheRulesBefore`, and
`RefusedTimesTest.aPostThatWasReadBeforeAChangeOfRulesIsReadAgainAndCountsOnce`. The testers' eight scripts pass, for HTTP, Python and Kafka.

**Cost.** A node that has not heard of a change of rules that a lane has marked answers posts with 503, after 5 s. That takes a controller that fails
in the middle of a change, or a node that is cut off from it. The forwarded post has one more number.

## An edit of a `from`

It took effect when a node heard of the change, and not at the effective time. Until that time was fixed the node guessed it, and it read lines without times by the newest spellings. So JSON with the old spelling
was ignored too early, with no gap: for about 0.1 s, or for as long as a lane that was down held the change up.

**Fix.** While a pending change respells an event or a field, or gives a spelling to another event, a node reads no JSON until the effective time has passed (`Readings.areAboutToChange`). A line without a time is then read by the spellings of its arrival.

| Way | Why not |
|---|---|
| Accept both spellings around the change | Wrong when two events swap spellings, and a sender that writes both would count twice |
| Make a gap of each line whose spelling differs | Every such edit under traffic would leave suspects, though nothing had failed |

**Tests.** `ReadingsTest` and `JsonAcrossChangesTest.anEditOfASpellingTakesEffectAtItsStatedTime`.

**Cost.** Such an edit holds all posts and relays until every lane has logged its marker. If that takes over 5 s they get 503, which for posts without times is a `delayed` gap. Other changes hold nothing.
