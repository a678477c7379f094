# Installing the clients, and one suite for all four

## From a git URL

`npm install git+URL` failed with `ENOENT`, because npm looks for `package.json` at the repository's root, and the client's is in `clients/node`.

| Weighed | Against |
|---|---|
| A branch or a repository for the client alone | A second thing to release |
| Moving the manifest to the root | `npm install /opt/slicewatch/clients/node`, which released docs give, would stop working |
| A second manifest at the root, whose `files` is `clients/node` | The two can drift, so a test compares them |

The last won, and only it was built. pip and Go needed no change, only their commands in the docs. Go's module is called `slicewatch`, which is no URL, so it takes a `replace`.

`ClientInstallTest` commits the clients to a local repository, installs each of the three from that and from a package, and emits an event. Maven has no git URLs, so Java's jars are built from a clone, which was tried once and has no test of its own.

## One suite

Wrong fields, full buffers, large events and passed-on tags had been tested once for Python, again for Node, and in part for Go. They are now in `ClientCasesTest`, which has nine cases. Seven run against all four clients.
Java has no part in the other two: it writes no lines for the agent, and stays closed after `close`. What only some languages can do, such as forking or sending without an agent, keeps its own tests.

In the old case of a full buffer, Python and Node dropped the same types at the same time, so either's gap could cover the other's loss. Each client now has its own types.
With Python's record of a drop taken out, the case fails with a false violation for Python alone.

On busy cores the suite takes 31 s, of which the new cases take 10, and the installs take 11 s.

## What `emit` costs

Each call was timed, with three fields, through an agent to three nodes. All shared 3 cores of a busy machine. Each of three runs lasted 10 s at the high rate and 4 s at the low one, and every event was accepted.

| Median in µs | At 20,000 a second | Aim | At 50 a second | Aim |
|---|---|---|---|---|
| Go | 2.0 to 2.1 | 5 | 26 to 29 | |
| Node | 5.2 to 5.8 | 5 | 151 to 169 | 25 |
| Python | 9.8 to 10.4 | 5 | 157 to 215 | 25 |

Python and Node [miss both aims](bugs/S9-speeds-not-met.md). They encode and write in the caller's thread, which is why a kill loses no event whose `emit` has returned. Nothing cheaper that keeps that promise has been built.

## A fleet's day, on the sieve

This is the load of [pods that die](pods-that-die.md#what-each-part-gains). Each row is one run, and none had a false violation.

| The lost hosts' sources | Cores | Violations that were conclusive | Of those on keys made 10 s after a loss | With no verdict | Alerts' p99 |
|---|---|---|---|---|---|
| Plain, retired by name | 12, shared with 70 to 100 busy threads | 30.8% | 23.2% | 851 of 8,411 | 83 s |
| The same | 3 | 71.4% | 100% | 0 of 8,817 | 9.4 s |
| Plain, with the reaper | 3 | 71.3% | 100% | 0 of 8,825 | 9.5 s |
| Acting once accepted, with the reaper | 3 | 100% | 100% | 0 of 8,830 | 5.7 s |

In the last run each host died between a hold and its capture, and those two timeouts counted as true violations.

The first run failed. The cluster fell 75 s behind, and the source with a small buffer dropped 22,468 events in place of 1,500, which made the suspects. The load stopped waiting 60 s after its end.
The violations with no verdict were all due after its 100th second, which fits that lag, but they were not shown to arrive.
