# N2722: muted verdicts were sent, and kept a withdrawn alert firing

State: fixed

**Found by** three testers, which are models.

| Script in `finds` | Cause | Fix |
|---|---|---|
| `teams/second_mute_undoes_first.py`, `record/second_mute_releases_the_first.py` (N2605) | All mutes of a rule and key had one name in the settings, so a second replaced the first while its verdicts were on their way | From level 2 the name has the mute's start. An ended mute is kept until its team needs the room, and a day at least. If that leaves no room, the new mute is refused |
| `core/failed_link_defeats_mute.py` (N3103) | The node that delivers goes by its own map, which a failed link kept old | `mute` and `unmute` answer only once that node has the map. Otherwise they answer 503, and say that the change is stored but not in force |
| `teams/withdrawn_group_fires_beside_a_mute.py` (N2723) | A muted violation counted as the one that keeps its group firing | The search uses the courier's filter |

Holding back deliveries while a node's map may be old was not taken: alerts must go out without a leader.

**Test.** `MuteRoutesTest`, and `AlertmanagerTest.soDoesOneBesideAMutedViolation`. The failed link has only its script.

**Cost.** A team's mutes, with those of the last day, may take 150,000 characters, which is about 700 short ones. A
destination that is over a day behind, of a team that has used all that room since, gets what a forgotten mute had
covered. No bounded store can avoid that, since a verdict may be reported any time after its own.
