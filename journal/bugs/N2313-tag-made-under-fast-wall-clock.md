# N2313: a tag from before the first reading proves a false order

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/guessed_tag_proves_a_false_order.py`. This is its account. No fix has been merged.

`guessed_tag_proves_a_false_order.py`. **False alert. Rare combination:** a wall clock over 2 s fast, and a tag that waits in a queue about that long.
Runs: 3 of 3. The service must use its emitter once more soon after it is watched: without that, two runs gave only a suspect.

**Cause, read.** Python's `tag()` goes by the wall clock until it has an offset, and names its whole incarnation. `_now_ns` later moves its times back, so the tag
"proves" that later events came first. Node and Go have the same code. Java avoids it with `Tags.oneEventOf`. By the same guess, a slow wall clock drops events with good tags.

**Fix.** Use `oneEventOf` until there is an offset, and leave the test of a received tag to the lane.
