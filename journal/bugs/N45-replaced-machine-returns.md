# N45: a replaced machine took its ID back during a pause of its successor

State: fixed

**Found by** a model that tried to break the fix of [N22](N22-two-nodes-one-id.md) on real processes.

**How it showed.** The old machine was refused, and its service manager restarted it again and again. When the new one was paused for 12 s the old one got in, and the new one exited on waking.

**Cause.** Whoever had been heard in the last 4 s kept the ID. Nothing recorded which folder had replaced which.

**Fix.** An empty folder gets a random ID, which the map keeps. A new folder takes a node's ID only at that node's address, and a node moves only with its folder, so a heartbeat in which both differ is from a
replaced one. The leader says so, and that process marks its folder and exits with 2. The mark keeps restarts from disturbing anything.

**Test.** `UpAndNodeTest.aReplacedMachineStaysOut…`.

**Cost.** Two small files in a node's folder, and a number for each member.

**Left.** A replaced folder that first shows up after its successor has been down for 18 s is let in, on purpose: it may have the last copy of something. The successor is then the one that is kept out.
