# N7001: a node's kill holds events for longer than in 0.3.0

State: open

**Found by** a model, in [three pairs of runs](../where-the-time-goes.md#against-18d8358e) at 2M events/s with a node killed, on a63be05f and on 0.3.0 in turn. Every verdict of the five that ended was right.

**How it shows.** Accepting stopped for 1.4 to 2.6 s, and p99 was 2.0 to 3.4 s. Release 0.3.0 had 1.0 to 1.1 s and 1.5 to 1.9 s, and fell behind in its third run, on a busy host.

**Cause.** Not traced. One guess was the slower invitations to standbys. By reading it is wrong, since their pace changed only from 48 nodes on.

**Test.** None. `KILL_AFTER=57 CORES=3 bench/summary --rate 2000000 --sources 40000 --warmup 40 --seconds 30` shows it.
