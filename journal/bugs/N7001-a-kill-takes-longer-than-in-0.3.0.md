# N7001: a node's kill held events for seconds

State: fixed

**Found by** a model, in [three pairs of runs](../where-the-time-goes.md#against-18d8358e) at 2M events/s with a node killed, on a63be05f and on 0.3.0 in turn. Every verdict of the five that ended was right.

**How it showed.** Accepting stopped for 1.4 to 2.6 s, and p99 was 2.0 to 3.4 s. Release 0.3.0 had 1.0 to 1.1 s and 1.5 to 1.9 s. With 12,000 sources it did not show.

**Cause.** In a traced run at full size, 90% of the sources were welcomed within 1.2 s, and the last after 5.7 s. Those had not even had a tick meanwhile, so their process's sender had stood still.

Without credentials, an emitter checks who owns a port on its own machine. If it finds no listener, it searches every socket for one that was accepted there. That takes 0.7 to 1.3 s among 128,000 sockets.
A killed node takes connections until its listener closes, so among thousands of sources that call it again, some connect just before that.

It needs nodes on the emitters' machine, no TLS, and very many sockets, so it is mostly the benchmark's. Release 0.3.0 has the same search. Why its two runs escaped is not known: it is a race.

**Fix.** For 2 s after a listener has gone, a connection to its port is refused with no search. That lets nobody in whom the search kept out.

**Wrong guesses.** The slower invitations to standbys, and the reading of heads. [An earlier look](../after-a-kill.md) had dismissed this very search, since it runs only once connected.

**Test.** `NodesUserTest`.

**Left.** The search is inferred from that trace and from its cost. It was not caught in the act. With the fix, and all the work on catching up, [three kills](../cost-of-the-fixes-of-0.5.0.md#the-third-set) held no event back for over 1.6 s, where 0.4.0 held some for 2.6 to 3.5 s.

If the killed node led the controller, the election adds 0.5 s.
