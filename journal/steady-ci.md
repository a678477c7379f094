# Sharing out CI's cores

**The problem.** CI failed three times, each time in another class that had passed on the same commit. It ran up to 30 JVMs of tests and all the static checks at once, at a load of about 125 on 32 cores.
A cluster that is starved rightly doubts, and the tests on real processes demanded exact verdicts. `nice 5` on the groups that only burn CPU was too weak: beside 32 loops at that niceness, `NodeRehearsalTest` failed twice, and a short case took 22 to 28 s instead of 9.

| Option | Outcome |
|---|---|
| The idle class for the simulator, the engine and the static checks | One whole run passed in 14 minutes on an idle machine. But an idle thread has a weight of 3 against 1,024, so beside any other load those groups all but stop, and three of the engine's tests have a limit of 60 or 120 s |
| Two disjoint sets of cores | Not run. The clusters could not use the other half once its work is done, nor escape a core that something else has filled |
| **Those groups keep to half of the cores, at full priority, and the clusters may use all** | Chosen. The clusters always have half of the machine, and both kinds of work get a fair share beside other load |

**The cap.** On 32 cores, nine classes that use real time run at once, where up to 20 did: Maven's `-T3` had multiplied each group's forks by the modules that it tested together.
With under 8 cores everything takes turns, the static checks too. Before, those ran beside the tests even on 2 cores.

| The first runs, beside other work at a load of about 130 | Took | Failed in tests that use real time |
|---|---|---|
| Before most tests were mended | About 25 minutes | 2 classes |
| After | About 25 minutes | 1 class, [since traced](bugs/N7102-tests-that-counted-on-a-quick-machine.md) |

In the second, the engine's group took 23 minutes, the four longest classes 20, and the rest of `cli` 15. So the first two have since gained a JVM each.

A third run beside other work passed every test, and failed because a class did not run: its file lay outside the folder of its package, and groups now name classes by their paths. The seeds ran four at a time, and ended
minutes after all else, so they now take a third of the cores. On an idle machine CI then passed in 15 minutes.

That makes stalls rare, but only a test that expects them is steady. [`.ci/shake`](../docs/contributing/tests.md) finds the others.
