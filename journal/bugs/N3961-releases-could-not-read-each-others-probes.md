# N3961: a node of 0.2.0 never started while a node of 0.3.0 led

State: fixed

**Found by** a tester, which is a model, with `finds/versions/old_node_never_starts_under_a_new_leader.py`. An old node
that restarted during the upgrade, or went back, stayed at "catching up". With two such nodes no event was accepted.

**Cause.** The fix of N3101 added `witnessSetNs` to `ClockVote`. A vote also travels in `ClockMessage.Probe`, which is
compact, and so has no names or defaults. The leader could not read the probe, and never gave the time.
`ReleasedShapesTest` refused even safe additions, so its file was frozen anew for each, and once for this unsafe one.

**Fix.** `ClockVote` has its released shape. Only the election needs the witness's date, and it counts the votes of
heartbeats, which travel by name. So the date is in `Heartbeat`, and no new message is needed. Reading a missing last
component as 0 would have left the new bytes for old nodes to read. `released-shapes.txt` is that of 0.2.0 again, and
the test allows only components that are added to a record that no compact message holds.

**Test.** `ReleasedShapesTest`. N3101's test in `ClockElectionTest` still passes.
