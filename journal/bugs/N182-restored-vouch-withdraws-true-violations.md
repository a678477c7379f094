# N182: `vouch --restored` withdrew true violations from since the snapshot

State: fixed

**Found by** a model that tested restores on real processes.

**How it showed.** 660 of 960 true violations were withdrawn, and so became suspects.

**Cause.** The lane's `vanished` gap started at the restored frontier, behind the shards' cuts, so it was late news. But whatever judged that stretch had the lost events. The gap of each emitter that returned did the same.

**Fix.** The lane logs no such gap. Each copy makes its own when it steps over the [lost offsets](N43-restored-shard.md), from its own cuts, so it is never late news. The lane's first new entry moves its frontier to [what the shards have judged](N223-restored-vouch-refuses-buffered-events.md), and emitters' gaps start there.

An earlier attempt had two objections. A plain vouch for an old disk needs the withdrawals: it keeps them, as it still goes through `Rollback`. And the lost end may have held a late event that no shard had read. That needs the event to come in the last
tenth of a second before the loss. No design can know of it, and it could concern a violation of any age, so withdrawing those since the snapshot was no answer to it.

**Test.** `RestoredNodeTest.violationsThatWereJudgedWithEveryEventAreNotWithdrawn`, which failed before. The first script passes.

**Cost.** None.
