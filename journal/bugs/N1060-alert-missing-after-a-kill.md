# N1060: one alert never came, in a run of the whole load with a node killed

State: open

**Found by** `KILL_AFTER=57 CORES=3 bench/summary --rate 2000000 --sources 40000 --warmup 40 --seconds 17`, on `c15f38d` with a lower forecast in the balancer, and G1 in the load. Of six such runs two ended, and the other was right.

**How it shows.** `bench` failed with one missing alert, and no false or inconclusive verdict. Nothing was refused. The kill came about 45 s into the load. After it alerts were up to 7.9 s late, events waited up to 5.2 s to be accepted,
and copies were being rebuilt as the run ended. The load was up to 927 ms behind its own plan.

**Cause.** Not known. The seed was random, and neither it nor the line that names the alert was kept, nor the nodes' logs. Either the cluster lost a true alert, or the load expected one that its late events did not cause.
Treat it as the first until it is traced.

**Next.** Repeat the run with `LOGS` set. `bench/summary` now prints all of `bench`'s other lines when a verdict is wrong.
