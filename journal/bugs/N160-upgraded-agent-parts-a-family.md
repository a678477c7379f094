# N160: upgrading the agent made a running server's forked children late

State: fixed

**Found by** a model that tried to break the [fix of N112](N112-newcomer-late-in-its-own-lane.md), which caused it. No release has it.

**How it showed.** Children that began while the agent restarted were refused as late: 63 needless verdicts.

**Cause.** The parent stayed in the lane of its name, and its children went to the host's, which nothing held back.

**Fix.** That of [N161](N161-upgraded-agent-doubles-events.md), with the same test. A child has its parent's library, and so its version and its lane. **Cost.** None.
