# N8903: a dead script that had never been heard was a `died` gap, though all its events were sent

State: fixed

**Found by** a model that ran the rest of [N8507](N8507-a-dead-scripts-watch-dies-with-it.md)'s fix on three real nodes. It showed in four runs of six.

**How it showed.** A Python or Node process with no agent started and was killed while every node was down. Its successor sent all five of its holds, and also reported that it had died with events unsent. Their true timeouts were only suspects.

**Cause.** A node tells the time before its lanes are ready, so the successor's first try at the dead one's copy often fails. In the same round it found that process's [note](N680-children-without-an-agent.md), and told of it as a loss.
A second emitter would do the same while the first was sending the copy.

**Fix.** A dead process's note is not due while its copy is there. It keeps rules waiting, as a live one's does, and is still told of after 20 s, or 2 s at a close. A copy that is damaged is removed, which makes its note due.

**Test.** `first_try_at_a_copy_fails` in `ClientSettingsTest` failed before, in both languages. On real nodes that were down for 25 s, one run of each language now had five violations and nothing else. Before both fixes, each had five suspects.

**Cost.** If a copy cannot be sent, the host's other such emitters hold their rules for up to 20 s.
