# N2505: the chart founded a second cluster, and stopped a second node

State: fixed

**Found by** a tester, which is a model, with `finds/operations/helm_chart.py`, on a real API server.

| Case | What happened | Cause | Fix |
|---|---|---|---|
| `zones` | Setting `node.zones` replaced the nodes with an empty cluster that accepted events | The StatefulSets are named by their zones | The chart fails if it would drop an installed set. The zone `""` keeps the first set while it is drained |
| `update` (N2512) | An update stopped a node while another was down | The StatefulSet's controller heeds no disruption budget | Sets are always `OnDelete`. A hook that runs `can-stop` was not taken, since it would ask only before the first pod |
| `forward` (N2513) | `kubectl port-forward` was refused | Nodes bound only the pod's address | They bind every address |
| `priority` (N2515) | The agent's pod was refused where critical classes need a quota | The class was fixed | `agent.priorityClassName` |

**Test.** `KubernetesTest.anUpgradeDropsNoNodesAndRestartsNone` and `theAgentCanDoWithoutACriticalPriority`.

**Cost.** An operator deletes the pods one by one to update them. `helm template` cannot look up what is installed, so a
tool that applies its output has no guard.

**What the first fix got wrong** (`finds/stores/chart_changes.py`). Helm 4 could not upgrade from the chart of 0.2.0, since
applying on the server cannot remove the defaults of a rolling update. `rollingUpdate: null` helps only Helm 3, so the
chart now names the one `kubectl patch` that is needed. And `node.replicas=1` beside the new zones shrank the old set to
one node. That set now keeps its size.

Those two are N3604 and N3603.
