# N116: after 20 s of 503, a healthy webhook waited minutes for its violations

State: fixed

**Found by** a model that tested webhooks on real processes. baf7057 has it too.

**How it showed.** With 30 rules the backlog took 80 s once the receiver was back. With 100, under a third had come after 200 s. Nothing was lost.

**Cause.** What fails is set aside by rule, in case one verdict is to blame. Those queues were never joined again, and each took a turn for each small part.

**Fix.** A success after four failures in a row joins them, and they are tried together. If that fails they are parted again. Their parts stay as small as they were, or a bad verdict would never be singled out.
Not setting aside after a 503 would have left the same crawl after a 500 or a 403.

**Test.** `PacingTest.afterAnOutageManyRulesCatchUpTogether`. **Cost.** One more failing call now and then, for a receiver that fails on some verdicts.
