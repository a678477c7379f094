# N6956: twins of two releases differ, and one failure across an edit had no verdict

State: open

**Found by** a tester, which is a model, at a63be05f. It rolled three nodes from 0.3.0 and back and forward again, under rules with windows and look-ups that were edited every few seconds. That ran twice, by mistake, with seed 990001.

**How it showed.** In both runs every node logged "and its twin differ", for every shard. Each such moment lay in a stretch in which both releases ran, and none after it. No violation was false.

In one run, a sum behind a look-up broke both the old and the new text of a rule, 4.2 s after its edit. It had neither a violation nor a suspect. Two of the three nodes were on 0.3.0 then.

**Cause.** Not traced. This release reports violations where 0.3.0 has suspects, as after an edit, and that would change the digests. Nothing shows which release missed the verdict.

**Left.** Both. The rolls with no edits or look-ups pass.
