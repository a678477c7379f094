# The testers' scripts of backlogs, records and tools, run again

Three models tested 0.4.0 on real processes, and left a script for each find. A *control* is the same script without the trigger.
Each run below was made once, on two to four cores of a machine whose load was 30 to 200 on 32 cores.

**Of 23 cases, 21 passed when they were last run. Of the 15 controls of backlogs, records and resting twins, 14 pass.** The other seven controls of tools were not run.
The cases were first run at e1f756ab and soon after. The controls, and the cases under "Last", were run at 18743938, 731c5af3, or just after N8852.

| Script | First | Last | Control |
|---|---|---|---|
| `can_stop_ignores_a_resting_twin` | Failed | **Cannot finish,** since `can-stop` keeps saying no. Its burst's windows outgrow the memory: [N8462](bugs/N8462-alerts-are-late-after-an-allowed-stop.md) | **The same** |
| `short_wait_withdraws_other_keys` | Nothing is withdrawn, but it finds a `late` gap | **The same,** at 118eb36e. That is [N7022](bugs/N7022-a-clients-first-short-wait-is-a-gap.md) | Passed |
| `twin_never_takes_its_leaders_state` | Failed, with a trail of 60 s. Passed after [N8451](bugs/N8451-a-twin-with-dear-rules-never-copies.md) | Passed, with 25 s | Passed |
| `trailing_twin_never_takes_the_state` | Failed, with 108 s. Passed after N8451, with 65 s | Failed, with 88 s. Passed after [N8852](bugs/N8852-a-resting-twin-forgets-what-its-events-cost.md), with 47 s | Passed |
| `repair_fills_the_disks` | Passed | Passed | Passed |
| `backlog_deletes_stored_verdicts` | Passed, also after [N7305](bugs/N7305-room-for-checkpoints-costs-verdicts.md) | | Passed |
| `backlog_suspends_a_sound_rule`, also with a kill | Passed | Passed with the kill | Passed |
| `inspect_answers_from_a_resting_twin` | Passed | Passed | Passed |
| `dismissal_uncovers_anothers_drops`, `old_lane_takes_no_backlog`, `restart_in_a_backlog_stops_intake`, `small_drops_prolong_a_mass_loss` | Passed | | Passed |
| `burst_stops_checking_for_good`, `ending_comes_before_its_violation`, `stuttering_node_stops_posted_rules` | Passed | | Passed |
| `lost_nodes_gap_is_listed_as_closed` | Failed. Passed after [N8452](bugs/N8452-status-advises-dismissing-every-gap.md) | | |
| `acknowledging_an_old_violation_gets_404`, `drain_blinds_posted_types`, `idle_resolutions_stop_the_open_list`, `old_bracket_name_blocks_all_edits`, `open_list_from_an_old_node_has_everything`, `resolved_violation_opens_again` | Passed | | |

The failures of the twins' scripts had been put down to a starved machine. That guess was wrong, twice. Four runs of the first script were void, as another cluster ran on the same cores.
