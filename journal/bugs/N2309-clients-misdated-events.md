# N2309: clients' events were misdated, with narrow bounds

State: fixed

**Found by** a model testing the emitters on real processes. The scripts are in `finds/emitters`, and the named cases in `ClientSettingsTest`.

| | Script | Cause | Fix | Test |
|---|---|---|---|---|
| N2309 | `suspension_while_cut_off_misdates_events.py` | Without an agent, both readings around an event could come after it | An event gets the last reading that was answered before it. Before the first, the host's time asleep widens the bound | `suspension_while_cut_off` |
| N2310 | `agent_trusts_another_monotonic_clock.py` | The agent clamped moments of another time namespace, and believed the result | Emitter and agent each state their shift, and correct by the difference. A moment that is still to come is a gap | `time_namespace`, and `ClientRelayTest.momentsOfAnotherTimeNamespaceAreCorrected` and `aMomentThatHasNotComeYetIsNotBelieved` |
| N2313 | `guessed_tag_proves_a_false_order.py` | A tag by the wall clock named the whole incarnation, whose later events could get earlier times | Until a client has the cluster's time, its tag names only its last event, as Java's does. It then leaves the test of a received tag to the lane | `guessed_time` |

Java's adopter had N2310 too, so a Java emitter's moments are now its host's. Notes of emitters without an agent go to a folder for each shift.

Making every client write its host's moments was simpler, but a released client in the same shifted namespace as its agent works today, and would have broken.

**Cost.** `source.json` gains `shiftNs`, and `reading` a fifth word. Released clients and agents ignore them, though a released agent then starts without the saved reading.
A released client whose clock is behind its agent's needs the new client. Before first contact, `emit` is true for a tag from the future, and the lane makes the gap.
