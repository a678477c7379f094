# N7202: through a node of 0.3.0, `alerts --open` listed every verdict

State: fixed

**Found by** a tester, which is a model, on real nodes of 0.3.0 and 0.4.0. `inspect --older-than` of a rule `per all` likewise showed a new instance.

**Cause.** A node refuses an unknown member of a body, but ignores an unknown parameter of a query.

**Fix.** Each command can tell from the answer itself, and then exits with 3. A cluster with such a node has no endings, so a list of violations alone is right, and any other entry shows that the filter was ignored. An answer to `inspect` has the form of a look-up and not of a list.

| Not used | Why |
|---|---|
| A header that confirms the filter | Nodes of 0.4.0 obey the filter, and send none |
| Asking for the level first | It costs a survey of the cluster, and refuses answers that are right |

**Test.** `OlderNodeTest`, in which a proxy drops the parameters.

**Left.** Pages that came before the telling entry have been printed by then.
