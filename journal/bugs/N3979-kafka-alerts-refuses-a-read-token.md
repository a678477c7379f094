# N3979: `kafka-alerts` refuses `read.credentials`

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/kafka_alerts_refuses_a_read_token.py`. Its control passed.
**Plain use.** It failed in 2 of 2, and 1 of 1 on 0.2.0. It exits with 2 and asks for an emit token. The admin's works.

**Cause,** from reading the code. `ClusterClient.clusterId` asks `/v1/time`, which needs `emit`.

**Fix.** It takes the ID from an empty page of verdicts.

**Test.** `SecuredClusterTest.eachTokenAllowsOnlyItsRoleUntilItIsRevoked`, which fails without the fix. The script and its control pass.
