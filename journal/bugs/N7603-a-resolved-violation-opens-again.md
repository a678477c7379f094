# N7603: a violation that was stored after its resolution opened again, and never ended in a pager

State: fixed

**Found by** a tester, which is a model. A silent source held a violation back until after its resolution. When that expired, the violation was open on the nodes that had not read it. Alertmanager got the violation and no ending.

**Cause.** The log expires in the order of storing, and receivers are told in that order. Only PagerDuty's receiver remembered earlier endings: the last 2,000, until a failover.

**Fix.** `ResolutionRepeater` follows the log on its primary, and stores the resolution again after such a violation. PagerDuty's memory of endings is deleted. A shard now also hands over a rule's open batch of verdicts before that of its endings, so that plain traffic needs no repeat. [The options](../order-of-endings.md).

**Test.** `ResolutionRepeaterTest`.

**Cost.** While any rule resolves, the primary reads its own log once more. A reader of endings may see one resolving step twice, under two IDs.

**Left.** A violation that is held back for longer than verdicts are kept finds no resolution to repeat.
