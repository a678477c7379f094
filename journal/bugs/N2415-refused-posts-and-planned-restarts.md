# N2415: a wrong field was called late, a mended post stayed a gap, and a planned restart made one

State: fixed

**Found by** a model that tested posts, with `finds/http/refused_post_is_misreported.py` and `finds/http/planned_restart_blinds_posted_types.py`. A fourth find, in which a record of two events moved the next past its deadline, is [N2302](N2302-successor-before-predecessor.md).

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A prompt post's 400 gave the cause `late`, whose advice is to raise the delay | The engine called every refused event late | From level 2 on, one that was refused before its time was judged is `dropped`, which the runbook already gave for a wrong field. No format changes | `PostedTimesTest.aPromptPostThatIsRefusedIsNotCalledLate` |
| A post that was mended by adding `max_delay_ms` stayed a gap | Its times were left out of the first try only, so the two never matched | The refused post remembers those times, and takes events that have them for its own. Ignoring times altogether would have matched a later, equal event | `AnnouncedDelaysTest.aPostThatIsMendedByStatingItsDelayMakesNoGap` |
| A planned restart of a node that had had a post was a gap | Its lease ran on | A node that is told to stop gives it up, once it has no post open and has had none for 0.3 s | `PostLeasesTest.aPlannedRestartIsNoGap` |

`alerts --rule` with a name that no rule has printed nothing. It now says so on standard error. It still exits with 0, since a removed rule's verdicts stay stored (`ConsoleTruthTest.alertsSaysWhenNoRuleHasTheName`).

The three cases of the scripts pass, and so do their controls.

**Cost.** None known. A node that clients post to until its very end still leaves a gap, since one of them may have lost an answer.
