# N8455: when both twins of a shard were lost, `status` gave no command that helped

State: fixed

**Found by** a tester (a model), who ran each command that `status` gave.

**How it showed.** Two of six nodes were lost, which held both twins of a shard but no whole log. `status` advised draining them, which never ends, and checking stood still.

**Cause.** Only the wait for logs named `node give-up`.

**Fix.** Logs and shards share one wait, with that command.

**Test.** `LostDisksTest.statusNamesItForTheTwinsOfAShardToo`, which failed without the fix.
