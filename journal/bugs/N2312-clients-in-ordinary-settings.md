# N2312: the Python, Node and Go clients lost events or stopped in ordinary settings

State: fixed

**Found by** models testing the clients on real processes. The scripts are in `finds/emitters`, and those of N32nn in `finds/feeds`.
The tests are cases of `ClientSettingsTest`, which runs each against every client that has the feature, unless another is named.

| | Script | Cause | Fix | Test |
|---|---|---|---|---|
| N2312 | `go_never_leaves_a_deleted_spool.py` | Go looked at its files on a timer that `Tag()` reset | See below | `deleted_spool` |
| N2316 | `worker_that_drops_root_drops_all_events.py` | After `setuid`, the next log could not be made in root's folder | See below | `giving_up_root` |
| N3205 | `cleaner_of_old_spool_files.py` | Python and Node looked only at the log, and the agent passes over a folder without a header | See below | `cleaner` |
| N2317 | `node_preload_starts_endless_workers.py` | The sending thread obeyed `NODE_OPTIONS` | It is cleared | `preloaded_module` |
| N2318 | `full_volume_stops_application.py` | The constructors let `ENOSPC` through | They start without a spool. `close` tries once more to tell of drops | `full_volume` |
| N2319 | `second_close_never_waits.py` | `close` forgot a spool that was still sending | It is kept, and waited for again | `second_close` |
| N2320 | `agent_deletes_live_spool_of_another_boot_id.py` | The agent went by the boot ID alone | A folder is of this boot if it is in memory, or its socket has answered in this boot. Java's adopter takes the first too | `ClientRelayTest.aLogThatWasSeenAliveIsOfThisBootWhateverItsBootId` |
| N2321 | `field_names_steer_the_event.py` | Fields such as `@time` were copied, and obeyed | They are left out | `ClientCasesTest`, whose events now have them |
| N2322 | `no_problem_while_cluster_is_down.py` | An agent that had the time passed for one that reached the cluster | It marks a folder `stalled` while its batches are not taken | `stalled_agent`, and `ClientRelayTest.anEmitterIsToldWhileItsBatchesAreNotTaken` |
| N3203 | `wrong_wall_clock_locks_clients_out.py` | OpenSSL checked the certificate's dates | Python turns that check off, and Node compares the certificate itself | `certificate_of_the_future` |

**The first three have one fix.** Every 100 ms, and before a new log, a client looks whether it can still reach its socket, header and `drops`. If not, it puts back what the agent needs to finish the old spool, and opens a new one before it closes that.
If it can open none, it keeps the old one, which can still tell of drops, and `problem` names the cause.

| Weighed | Why not |
|---|---|
| A new spool whenever the user ID changes | A process that toggles `seteuid` would make a source each time |
| After `setuid`, move to the new user's default folder | No agent may serve that, which turns a gap into false violations |
| Renew `reading` only while batches are taken | The next agent needs it to see a suspension, and a 403 is for one source |
| Start new certificates in 1970 | It does not help a cluster that has its key |

**Cost.** Three `stat` calls every 100 ms. A process that has closed in vain waits another 5 s at its exit.

**Limit.** A spool on disk, with another boot ID, whose process ended before an agent saw it alive, or is Java's, has the same files as one from before a reboot. It is a `died` gap.
