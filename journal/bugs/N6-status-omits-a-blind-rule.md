# N6: with over 200 silent sources in a lane, `status` left out the rules that later ones made blind

State: fixed

**Found by** a tester of the core, a model, on real processes.

**How it showed.** 210 sources of one type went silent, and then the only source of `capture`. Its gap was open, but `blind_rules` lacked its rule.

**Cause.** A lane reports the 200 sources that are furthest behind, and blind rules were worked out from that list.

**Fix.** Past the 200, the lane also reports each source that is the first with one of its types in its state. That covers an overdue source behind silent ones too.

**Test.** `LaneStatusTest`.

**Cost.** None. A blind rule's "and N more" may still count too few sources.
