# Pods die, and nobody has to act

**The problem.** A model tried the product as a platform team would. One pod that was killed with its volume gave no verdict for 30 s, and then only suspects, until
someone ran `sources retire`. A script that retired it in 3 s still left a 60 s deadline and a balance at 0% conclusive, since a gap has no keys. So
retiring is needed, and is not enough. There are three parts: make the spool outlive the pod, end the gap on proof, and let a source have no gap at all.

## What is proof

A source that is retired while it lives can cause a false violation, so the reaper must never guess.

| Weighed | Why not |
|---|---|
| Retire by the host's name, as `--live-hosts` does | A StatefulSet's next pod has the same name, so the dead one is never retired |
| The pod's UID alone | A Python source is sent by the host's agent, and would carry the agent's UID. Each update of the DaemonSet would then "prove" that live sources had died |
| "The node is not in my API server" | Two Kubernetes clusters may feed one Slicewatch. Each reaper would retire the other's sources whenever they were cut off |
| "The pod is not in the API" | `delete --force` removes a pod from a node that is cut off, and it runs on. Operators do just that during a partition |
| The node's `Ready` condition as a sign that its kubelet knows | It stays true for 40 s or more after a cut |

So a source's host names what its spool would be lost with: `CLUSTER/NODE/boot/ID` or `CLUSTER/NODE/pod/UID`. It goes in the field that was there, so no format changed.
A missing pod counts only after two more renewals of the node's lease. One could have been under way when the pod went. That costs 10 to 20 s, on a path that the
host's agent avoids altogether. A pod that has failed, as at an eviction, needs no wait.

The lane spares bridges. A paused bridge's pod is gone by design, and retiring it would stop the wait for its successor.

## Asking, not watching

The plan was an informer on all pods and nodes. It was not built. A cache can be behind, and "not in my cache" is the very answer that must be right, so each
finding would need a fresh read anyway. Without the cache there is no watch to expire, no state to lose, and no memory for 40,000 pods.
The cost is up to three small lists a second for each node that has a silent source, and none otherwise. They are made one after another, so the loss of hundreds of nodes
takes some seconds a round. That has not been measured.

Reads are lists with a field selector, since the client library turns any 404 into "no such object", even a proxy's.
The library, fabric8, takes 17 MB, and is on the class path of that one command. It brings kubeconfigs, credential plugins and tokens that rotate.
Given no server it guesses `kubernetes.default.svc`, so the reaper refuses that case.

## Sources that act once an event is accepted

The declaration is a kind in the hello, and a note in the lane's log, since a dead source never greets the next primary. When the source wait ends, the lane retires
such a source in place of opening a gap, and the path for a retired source that returns serves as it was.

The first idea was "act only on `ACCEPTED`". But `flush` answers for all threads, so `WITH_GAPS` does not say whose event was lost. The rule is therefore
"act on any answer", and a late or dropped event stays a gap with its keys. A shorter wait for these sources would speed alerts after a death, but would make more events late after a pause. It was not tried.

Python, Node and Go have no `flush`, so only Java can declare it.

## What each part gains

A load played two minutes of payments at 20,000 events a second from 100 sources, on three nodes. A process was killed every 2 s beside an agent, and one source overflowed every 20 s.
Two hosts were lost with their spools, and 5 s later their nodes were deleted from a real API server. Each row is one run.

| The lost hosts' sources | Retired after | Violations that were conclusive | Of those on keys made 10 s after a loss | Of a total that never resets | False |
|---|---|---|---|---|---|
| Plain, with the reaper | 5.7 and 5.8 s | 70.9% | 100% | 24.9% | 0 of 8,832 |
| Acting once accepted, with the reaper | 5.5 and 5.9 s | 100% | 100% | 100% | 0 of 8,843 |

A script that retired them by name had given 69%, so the reaper saves the person and nothing else. The declaration is what ends the doubt. Alerts still wait until a dead source is retired, so the p99 of
the second run was 5.3 s. Only the lost hosts' sources waited for acceptance, and what that costs them was not measured. In that run a hold that was accepted just before its host died, and so never captured, counted as a true violation.
The simulator's random runs have no such source yet.

## One agent for all users

`--all-users` makes the spool folder like `/tmp`. A folder for each user was weighed: pods cannot name their own UID in a manifest, and each folder would need its own clock files.
Two things broke in a shared folder. A Java pod tried to adopt other users' spools, and warned. And two agents in two containers both had process ID 1, which named their drafts of the clock file.
Both were found by reading.
