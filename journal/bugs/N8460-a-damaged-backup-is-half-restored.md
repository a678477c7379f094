# N8460: two kinds of damaged backup got a 500, and one left a cluster half restored

State: fixed

**Found by** a tester (a model), with 73 damaged files. The third case is from its reading.

**How it showed.** A mute that was `null` got a 500. So did a suspension with no reason, but only after all else had been restored, and the mended file was then refused as another backup.
A cluster below level 4 also took a backup with a destination for Slack or PagerDuty, which nodes of 0.4.0 cannot read.

**Cause.** The checks that come before a restore missed these. The level was checked only where a destination is added.

**Fix.** All three are refused with a 400, before anything changes.

**Test.** `BackupRoutesTest`, whose three cases failed without the fix.
