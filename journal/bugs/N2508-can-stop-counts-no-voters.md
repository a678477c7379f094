# N2508: `can-stop` said yes for one of only two voters

State: fixed

**Found by** a tester, which is a model, with `finds/operations/can_stop_says_yes_too_soon.py`. In 2 of 11 stops of a
rolling reboot, the cluster then waited for an override.

**Cause.** A node that returns gets its seat at the leader's next tick, and `StopCheck` never counted the seats.

**Fix.** `Voters.canDoWithout` demands that most seats stay taken by running processes.

**Test.** `UnevenZonesTest.aVoterCanStopOnlyIfMostSeatsStayTaken`. **Cost.** `can-stop --wait` takes up to a second
longer.
