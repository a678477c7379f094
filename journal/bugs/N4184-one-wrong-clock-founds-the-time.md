# N4184: one wrong wall clock founds the cluster's time

State: open

**Found by** a tester, which is a model, with `finds/connectors/one_wrong_clock_founds_the_time.py`. Its control passed.

**How it showed.** The first node in `--bootstrap` had a wall clock that was 2 minutes fast. Cluster time stayed that far ahead, and posts with right times were refused as late. It should start at the voters' median.

**Likely cause,** from reading. `ClockElection.result` waits only for the voters in the map, and a new cluster seems to have only its founder there at first.

**Fix to try.** Have the first election wait for the other bootstrap nodes' votes. None has been tried. It would change the start of every run of the simulator.

**Test.** The script, which `finds/open.txt` lists.
