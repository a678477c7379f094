# Backups, and disks that are gone for good

## A backup of a running cluster

The only backup was a copy of every data folder at one moment, which takes a stop or snapshots of all disks.

| Option | |
|---|---|
| Snapshots of all shards, and the logs from there on | Keeps instances. But sources have dropped what was accepted since, so the restored cluster has a gap up to now, which puts those instances in doubt anyway |
| **What people have told the cluster: rules, destinations, revocations and settings** | Kept. It is small, and is one request to any node. Time before the restore is a `past` gap, so no false alert can follow |

Verdicts are not in it. They can be exported.

A restore is two requests, so it must bear repeating. At first the cluster remembered only whose backup it had taken. A model that tested it found that a second, newer backup was then reported
as restored though its revocations were not, and that an old one silently undid later edits of rules (N950). Now the cluster remembers a hash of the contents, and takes a repeat only while it has no other rules.

## Giving up disks

With both copies of a log destroyed, the cluster waited for ever, unless the operator started empty nodes in their names and vouched for them. `node give-up` hands what only those disks held to a
running node, as if that node had been restored to an empty disk. So the loss becomes a gap by the path that the simulator already tests, and no second way of losing data was added. On six real processes with a pair killed, the cluster was whole again 32 s after the command, with a gap for each lost lane.
