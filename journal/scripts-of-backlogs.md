# The testers' scripts of backlogs, records and tools, run again

Three models tested 0.4.0 on real processes, and left a script for each find. Each was run again once, on four cores of a machine whose load was 45 to 195 on 32 cores.
**Of 23 cases, 21 pass.** There was time for only one control, that of `can_stop_ignores_a_resting_twin`.

| Script | At e1f756ab | Since |
|---|---|---|
| `twin_never_takes_its_leaders_state` | Failed, with a trail of 60 s | Passed twice after [N8451](bugs/N8451-a-twin-with-dear-rules-never-copies.md), with 40 and 39 s |
| `trailing_twin_never_takes_the_state` | Failed, with 108 s | Passed after N8451, with 65 s |
| `lost_nodes_gap_is_listed_as_closed` | Failed | Passed after [N8452](bugs/N8452-status-advises-dismissing-every-gap.md) |
| `can_stop_ignores_a_resting_twin` | Failed | **Still fails**, as [N8462](bugs/N8462-alerts-are-late-after-an-allowed-stop.md). Its control could not finish, twice |
| `short_wait_withdraws_other_keys` | Nothing is withdrawn, but it finds a `late` gap | That is [N7022](bugs/N7022-a-clients-first-short-wait-is-a-gap.md). Not run again |
| `old_lane_takes_no_backlog` | Not run | Passed, beside other scripts |
| `backlog_deletes_stored_verdicts` | Passed | Passed after [N7305](bugs/N7305-room-for-checkpoints-costs-verdicts.md) |
| `backlog_suspends_a_sound_rule`, also with a kill, `dismissal_uncovers_anothers_drops`, `repair_fills_the_disks`, `restart_in_a_backlog_stops_intake`, `small_drops_prolong_a_mass_loss` | Passed | |
| `burst_stops_checking_for_good`, `ending_comes_before_its_violation`, `stuttering_node_stops_posted_rules` | Passed | |
| `acknowledging_an_old_violation_gets_404`, `drain_blinds_posted_types`, `idle_resolutions_stop_the_open_list`, `inspect_answers_from_a_resting_twin`, `old_bracket_name_blocks_all_edits`, `open_list_from_an_old_node_has_everything`, `resolved_violation_opens_again` | Passed | |

The failures of the twins' scripts had been put down to a starved machine. That guess was wrong.
