# N191: after `min.insync.replicas` was lowered, a partition stopped its rules while a broker was down

State: fixed

**Found by** a model that tried to break the [fix of V9](V9-kafka-promises-too-much.md), which caused it. No release has it.

**How it showed.** Producers went on and their records were accepted, but alerts were 46 s late and growing, with no gap.

**Cause.** A partition with too few replicas in sync promises nothing, and the number that it needs was read only once.

**Fix.** It is read again for as long as there are too few. A number that was raised went unseen, so it is now read at each look while any replica is out of sync (`PartitionTest`).

**Test.** `KafkaFaultsTest.butNotOnceTheTopicNeedsFewer`. **Cost.** One more request to a broker for each look, in that time.
