# N2304: some of an emitter's losses had no gap, or too short a one, and a flush did not tell

State: fixed

**Found by** a model testing the emitters on real processes. The scripts are in `finds/emitters`.

| | Script | Cause | Fix | Test |
|---|---|---|---|---|
| N2304 | `overflow_before_agent_loses_its_gap.py` | The lane cut a dated overflow by a promise that it had only taken for granted | It cuts only by promises that the log made | `GapEdgesTest.anOverflowIsNotCutByAPromiseThatItsLogNeverMade` |
| N2305 | `flush_future_says_accepted_of_a_gap.py` | The first future to complete used up the news of a gap, also one that had timed out | `DeliveryFuture` compares with the count when it was asked for, and one that was given up has told nobody | `StrayEventsTest.everyOpenFlushHearsOfAGap` and `aFlushThatWasGivenUpDoesNotUseUpTheNews` |
| N2306 | `acts_once_accepted_drops_without_gap.py` | Such a source's unknown tail made no gap, though it acts once its close is answered | A close with an unknown tail always makes one | `LostHostsTest.aCloseWithUnrecordedDropsIsAGapEvenOfSuchASource` |
| N2311 | `second_emit_of_an_event_is_no_gap.py` | A finished `Event` had forgotten its emitter | A second `emit()`, and an event with no type, are drops without keys | `StrayEventsTest.aSecondEmitAndAnEventWithoutATypeAreGaps` |
| N2314 | `reboot_gap_misses_unheard_java_events.py` | A spool recorded its start only if the cluster's time was known | It records the wall clock's guess until then | `DeliveryTest.aSpoolFromAnotherBootThatWasNeverHeardHasItsGapFromItsStart` |
| N2315 | `await_room_does_not_wait_on_a_tight_volume.py` | On a tight volume, `hasRoom` counted on a chunk that the pool did not have | One chunk is always kept back | `DeliveryTest.onATightVolumeAnEventThatFindsRoomIsKept` |

N2314's script kept its "disk" in shared memory, which is now known to be of this boot ([N2312](N2312-clients-in-ordinary-settings.md)). It uses a folder on disk instead.

**Cost.** Futures that are open together all say `WITH_GAPS`, also one whose own events were accepted. No format changes.
