# N8805: the oracle demanded a trim inside a delivery

State: fixed

**Found by** [strained seeds](../strained-seeds.md) 16600000016 and 16600000019, which broke `BEING_BEHIND_COSTS_ONLY_TIME`.

**How it showed.** Both copies had checked everything, and the disks held 4 to 13 MB. In each seed one lane stayed trimmed to offset 512, where the check wanted 520 or 548.

**Cause.** The check was wrong. A backlog comes in deliveries of many entries, and an inbox lets go of a delivery as a whole. In the first seed one went from offset 512 to 671, over 15 s of a thin lane. Its last events were those that a copy keeps for races,
and the small disks let no later ones in. What is kept so is bounded in bytes, and the check had a bound in seconds.

**Fix.** A lane may stay trimmed to the start of a delivery that was really sent, that reaches past the wanted offset, and that has at most 4 MiB of entries.
It must still be trimmed further than it was at the loss. A second reader asked for that, since one long delivery could otherwise leave nothing to demand.

**Wrong guess.** That 512 in both seeds was an overflow or a limit. It is where a file of the log begins.

**Test.** Those seeds pass. `PlantedBugsTest.soDoesAStrainedOne` still catches copies of lanes that fill the disks.
