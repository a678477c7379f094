# N5952: posts and bridges use only the lanes that a cluster began with

State: partly fixed

**Found by** a tester, which is a model. A cluster grew from two lanes to four, and 200 new sources posted. The lanes took 1,070, 930, 0 and 0 events.

**Cause.** A source's name chooses its lane, which keeps its receipts and its paused predecessor. If that choice changed, a retry would count twice. So `HomeLanes` chose among the founding lanes.

No verdict is wrong. Found the cluster with `--lanes` for the size that it will have.

| Way, weighed by reasoning | |
|---|---|
| Hash over all lanes, and ask the older homes first | Every keyed post would pass the founding lanes anyway. A late retry that revives an old source can capture a name that has moved on. A bridge's hello cannot say which lanes it has asked |
| Spread only posts with no key or numbers | It helps no bridge. And a new lane must first be told the senders' delays, or it refuses their events as late |
| **Use all lanes, if no post or bridge was ever seen** | Chosen, since most clusters grow before their first event, and no lane has anything to copy. One keyed post before the growth would undo it for good |
| Names hash to 4,096 slots, and growth reassigns those that were never used | It would add only names that are new after a growth. A name's lane still never changes |

**Fix.** At level 3, a lane that has had no post takes none from its marker for a growth until that is in force, and says whether it knows any bridge. If no lane knows either, the map makes up to 64 lanes homes.
A post says how many homes its node's map had. A lane with another count ignores it, and the node sends it again. A bridge is let into its home even if its events are older than that lane.

**Cost.** A first post or bridge that meets a growth waits until that is in force.

**Left.** Lanes that are added after the first post or bridge take none. For the slots, each lane logs the slots that it has used, and reports them in `LanePast`. While a change that adds lanes is pending, it answers no source of an unused slot. The controller puts the new owners in the map that adds the lanes.
A lane answers a post for another's slot as stale. A new lane copies the posted types and their delays from the first before it takes any. Sources that are running would still not spread: that takes a hand-over of their receipts.

**Test.** `HomeLanesTest`, with retries at fourteen moments of a growth. Its case for what is left is expected to fail.
