# N8250: a stated wait behind a slow answer counted twice, and made a gap

State: fixed

**Found by** a tester, which is a model, with the record check under a backlog, on real nodes. It showed in the scenarios with a pause and with an outage.

**How it showed.** A client posted on one connection with `waited_ms`. One answer took 0.43 s, and the next post stated 575 ms. It was logged as partly late, from 0.55 s before its first event, and its rule's totals stayed in doubt until a dismissal.
Another, of 883 ms, got a bound that reached over 1.8 s, and every rule then had `crowded` gaps.

**Cause.** After an answer that is not prompt, `Arrivals` dates the connection's next post from when that answer was due ([N5000](N5000-events-behind-a-slow-answer.md)). The lane then took the stated wait off that time, though the client had counted the same stretch.

**Fix.** The post's events may be as old as the earlier of the two: the time when the answer was due, and its real arrival less the stated wait.

**Test.** `HeldUpPostsTest.aWaitThatItsClientStatesCountsOnce`.
