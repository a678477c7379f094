# N6602: a new cluster may move a lane in the first seconds of its load

State: fixed

**Found by** a model, in the notes of runs at 2M events/s on four nodes of three cores.

**How it shows.** In at least four of sixteen runs, a lane was moved 1 to 5 s into the load. Its 5,000 sources connect again while the code is cold. The worst p99 in those cold starts was 1.8, 4.4, 4.5 and 15 s, and the last three had busy hosts.

**Cause,** from reading. Lanes are laid out as nodes join, and `LogSpreader` evens out only those without sources. If sources come first, one node leads three lanes and another one, and `LaneSpreader` mends that 8 s later.

The spreader also counted the verdict log as a lane, so it left three lanes beside one for good if that log was with the one.

**Fix.** New lanes go by count to the nodes with the fewest, and so need no move. A lane with sources moves only [after a calm that is long enough](../payback.md), and not in the first 8 s of a load.

**Test.** `FirstLayoutTest`.
