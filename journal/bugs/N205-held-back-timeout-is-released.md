# N205: a returning source released a timeout that its late event may have met

State: fixed

**Found by** a model that fuzzed real processes. baf7057 has it too.

**How it showed.** A hold had a bound of 800 ms, and its capture was stamped 500 ms after the deadline. The capture's source stalled and returned, and the suspect became a violation.

**Cause.** A late event kept back only the violations that were stamped after it, by its own bound and 50 ms. Their bounds were not kept.

**Fix.** The cause under which a violation is held now reaches to the end of its step's bound, or 3 s further if the step races. Late events, and gaps that are told late, are compared with that.

**Tests.** `LateEventsInRacesTest.itKeepsBackATimeoutWithinWhoseBoundItCame` and `andAFailingEvent`, which fail without the fix.

**Cost.** A failure that races stays a suspect if its slice has a late event in the next 3 s.
