# V34: `sources retire --live-hosts` retired sources of live hosts

State: fixed

**Found by** two models on real processes: a tester with a record of clients' requests, and one who followed the runbooks.

**How it showed.** With its agent stopped for 15 s, a Python source was retired although its host was listed. Its timely events then gave 9 to 45 false violations.

**Cause.** Every posted or relayed source had the host `http`, which no list has.

**Fix.** The agent sends its host's name. A source whose host is not known is never chosen by host.

**Tests.** `OwnTimesTest`. Both scripts pass.

**Cost.** Kafka and HTTP sources, and those of an older agent, are retired only by name. A Python or Node source has its agent's host name, which in a container may not be the application's.

**Left.** Retiring a live source by name is still the operator's mistake to make. The docs no longer call that safe.
