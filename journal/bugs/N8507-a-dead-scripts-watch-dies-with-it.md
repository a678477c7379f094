# N8507: events of a Python or Node process that was killed in a stall became `clock` gaps

State: fixed

**Found by** a tester, which is a model. It killed Python processes without an agent while the cluster was stalled.

**How it showed.** The next process sent their events with bounds of seconds. Those were gaps of up to 20 s, and made 8,500 true failures suspects.

**Cause.** An emitter watches for slews while it waits, but did not write that down. So whoever finished its copy allowed a tenth of the time to the nearer reading.

**Fix.** After each failed call the sending thread notes in the copy how much slew it has seen since the saved reading, and until when it has watched. The successor allows that, and a tenth only of the time from then to the last event.
It is a file of its own, since 0.4.0 refuses a longer `state`. One that names another reading is ignored.

**Test.** `ClientSettingsTest`, for both languages. In `killed_in_a_stall` the event's bounds were 1.7 s apart before. `slew_before_a_kill` shows that a real slew is still within them.

**Left.** A process that is born and dies within one outage has no reading, and nothing watches after it. Its events are uncertain by a tenth of the rest of the outage, as the limits now say. An agent avoids that.
