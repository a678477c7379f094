# N3904: one slow upload puts another team's rules in doubt

State: fixed

**Found by** a tester, which is a model, at commit de8db0ce, with `finds/teams/slow_upload_blinds_another_team.py`, in 2
runs of 2. Its control passes, and so does 0.2.0: the fix of N2410 caused it.

**How it showed.** A token with `--types swipe` stalled a post without times for 4 s. Another team's rule got about 60
`inconclusive` verdicts, and its true violation 10 s later was only a suspect.

**Cause,** from reading. `Arrivals.keptOutSince` carries no types. N2410 accepted that because such a client "can
already make a gap", but this token could do so only for its own types.

**Fix.** For a token with `--types`, the port tells of each 0.75 s of an upload, and `SlowUploads` has a lane log a `delayed`
gap for those types and their heirs. The node's reports wait for that. The post is then dated from the last stretch, so its
lane sees no long wait. If the lane does not answer in 1 s, that is a fault, and the gap covers all posted types.
The message is new, so this waits for level 2.

Giving `KeptOut` types was weighed first. It is merged into one stretch in the port, in a file and in each lane's state, and
each would have needed one for every set of types.

**Test.** `SlowUploadsTest` covers the desk and the lane, with a planted violation. The port's part is covered only by the
script, which passes.

**Cost.** One gap for each stretch. Such a client's upload makes a gap after 0.75 s, not 1 s.
