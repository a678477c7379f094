# N117: a trouble that ended during a change of leader went on firing in Alertmanager

State: fixed

**Found by** a model that tested a real Alertmanager. baf7057 has it too.

**How it showed.** The reporting node was killed, and the silent source closed. Its alert fired until Alertmanager's own timeout.

**Cause.** A node ended only the troubles that it had told itself, as with withdrawals in [N110](N110-withdrawn-alerts-after-failover.md).

**Fix.** Every voter watches the troubles anyway. It now remembers for five minutes those that another node tells, and ends them if it takes over.

**Test.** `AlertmanagerTest.aNodeThatTakesOverEndsTheTroubleThatAnotherHadTold`. **Cost.** None.
