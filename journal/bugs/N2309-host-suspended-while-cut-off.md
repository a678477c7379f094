# N2309: without an agent, a suspension during a cut misdates events

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/suspension_while_cut_off_misdates_events.py`. This is its account. No fix has been merged.

`suspension_while_cut_off_misdates_events.py`, also with `node`. **False alert and missing alert, with no gap. Two faults that often come together.**
Runs: 6 of 6.

The link goes, the host is suspended for 5 s, and the link returns. Events from before the suspension are dated after it, with a bound of milliseconds. The
timely order is a violation, and the late one has no verdict.

**Cause, confirmed by a patch for Python.** `_Relay._collect`, and `collect` in relay.js, use the last round's reading as the one "before". That is taken after the
last round's cut, and in an outage only at its end. So both readings follow the event, and its true stamp is replaced as implausible.

**Fix.** Give each event the last reading that was answered before its moment.
