# What counts as one machine

## The problem

An event is accepted when it is on two machines, and a machine was a host name. Containers each have their own, so two nodes on one
host and one disk could hold both copies. Two nodes in separate UTS namespaces showed as two machines.

## Options

| Name | Equal in a host's containers | Differs between cloned machines | Outlasts a reboot |
|---|---|---|---|
| Host name | No | Usually | Yes |
| `/etc/machine-id` | No: it comes from the image | Not always | Yes |
| The file system's ID | Only on one volume | No | Yes |
| The firmware's UUID | Yes, but only root can read it | Yes | Yes |
| The kernel's boot ID | Yes | Yes, unless resumed from one memory snapshot | No |

The boot ID is the only one that an unprivileged node can use, and when it errs for clones it only gives up a constraint. A folder on
NFS or SMB is named by its server, since that is where the copy is.

## What that broke

After a reboot the nodes that are back have a new name, and one that stays down has the old. The cluster then seems to have two
machines with all running nodes on one, and would accept nothing. The same happens once when upgrading from host names. So when a
restarted node reports a new boot ID, the controller gives it to the silent members that shared the old name. A node that had only
moved takes its dead neighbours' names along, until they report for themselves.

## Left

Virtual machines on one host, and block volumes from one array, look separate from inside. They need `--machine`. The file server's
name is tested on mount sources as text, and not on a real mount.
