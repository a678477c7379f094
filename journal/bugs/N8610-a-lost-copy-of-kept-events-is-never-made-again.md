# N8610: a copy of kept events that was lost with its disk was never made again

State: fixed

**Found by** the developer of [N5350](N5350-crashes-lose-kept-events.md), which is a model. It stood there under "Left".

**How it showed.** Two disks that were lost days apart left a hole, which a backtest named and skipped.

**Cause.** No name says where a kept file ends, so nobody knew which entries had one copy.

**Fix.** Every 30 s a node reads the last record of each file that has changed, and tells each lane's primary what it has of that lane. `KeptCensus` finds the files with an entry that no other node has.
If that is the same entry for five minutes, the file's node copies it to one that it can pair with, as a drain does.

That one wait stands in for many cases: a node that restarts, a copy that trails, a lost report and a new primary. A needless copy costs only room.

| Not used | Why |
|---|---|
| One node compares all files | With 1,000 nodes it would hold some hundred thousand names |
| Copy all of a lost node's partners' files | Nothing tells of a node that comes back with an old disk, or of entries that a slow disk left out |
| Put the end in the name | A rename after each file, and a crash leaves none |

**Test.** `KeptEventsTest.aCopyThatIsLostWithItsDiskIsMadeAgain` and `noneIsMadeWhileBothAreThere`. The second failed at first, and rightly: the lane's backup had heard of the setting one entry later, so its first file was copied.

**Cost.** Two messages, from level 4. One read of 64 KiB for each file that has grown. A whole file is copied for one entry.

**Left.** A flipped bit in the middle of a file is not found, since that takes reading all that is kept. The other copy stands in for it.
