# L29: a killed process's spool was never adopted

State: fixed

**Found by** a model testing the emitters on real processes.

**How it showed.** Events that were `BUFFERED` never arrived, though an agent ran. In one case there was no gap either.

| Cause | Fix | Test |
|---|---|---|
| A spool that had not picked a lane was recognised by comparing addresses as text, so a DNS name or a load balancer never matched | `Aliases` asks the spool's addresses for their cluster's ID, for some ten minutes and again every hour | `ProcessTest.aSpoolThatKnowsItsClusterByAnotherAddressIsAdopted` |
| An adopter first asked for the directory when it found a dead process, so it knew only the node that it was given | It asks at the start, and every 30 s while it has no source | `DirectoryTest.aSenderWithoutSourcesOutlivesTheOneNodeThatItWasGiven` |

**Cost.** One connection every 30 s from each agent and node.

**Left.** An agent whose only address has been down since its start cannot know which cluster is its own.
