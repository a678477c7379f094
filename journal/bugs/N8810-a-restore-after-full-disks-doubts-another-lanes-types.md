# N8810: after a restore, one lane's gap reaches 30 s further back than the oracle allows

State: open

**Found by** [strained seed](../strained-seeds.md) 16900000007, which breaks `NO_NEEDLESS_DOUBT`. It does so at `118eb36e` too.

**How it shows.** Lanes refused events from 100 to 150 s, and every disk was copied at about 156 s and then put back. One lane's `vanished` gap starts at 156.6 s, and the other's at 126.5 s. Both have all types. A failure at 137 s is a suspect, and the oracle demands a violation.

**Cause, inferred.** The second lane's sources were still sending their backlog, so its frontier was at 126.5 s. It cannot know which sources came to it in the time that was lost, so its gap has every type.
The oracle allows each tenant a gap only from its own clients' last answers. So it is likely the oracle that is wrong. That frontier was not printed, and the check has not been changed.

**Test.** None but the seed, which is too heavy for `seeds.csv`.
