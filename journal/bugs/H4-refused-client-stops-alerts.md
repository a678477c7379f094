# H4: one client whose posts were refused stopped all alerts of its types

State: fixed

**Found by** a model's review of the server, reproduced on real processes.

**How it showed.** A client got 400 or 409 four times a second. No alert came for as long as it went on, and `status` named no wait.

**Cause.** Each refused post holds its types' frontier before its own time for 0.7 s, in case it comes again. With old times, overlapping posts held it in
one place for ever.

**Fix.** When any wait ends, every post that holds the frontier over 1.4 s back is logged with it, so the frontier moves. The suggested fix measured the wait
from the event's time. That would have logged a 409 at once whenever the source's last event was old, and so made a gap of a request that was only overtaken.

**Test.** `RefusedTimesTest.aClientThatIsRefusedAgainAndAgainHoldsUpNoAlert`. Both of the reviewing model's scripts pass.

**Cost.** While one client is refused again and again, another's refused post with old times may get less than 0.7 s to come again.
