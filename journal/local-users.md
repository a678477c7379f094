# Who may use a node that has no credentials

## The problem

A node without credentials listens on loopback, and took that as proof of trust. But every user of a machine can reach loopback. A
process of an unprivileged user got a 200 from `/v1/verdicts`, and its messages were taken as another node's. A data folder made by
plain `mkdir` kept mode 755.

## Options

| Option | Against it |
|---|---|
| Always make credentials | `curl` and a browser stop working on a first try, and every released script breaks |
| A token in a file that only the user can read | The same, less TLS |
| A Unix socket, with `SO_PEERCRED` | Browsers cannot use one, and the commands take `HOST:PORT` |
| Search `/proc/net/tcp` for the caller's socket | It reads a line for every socket of the machine. A local cluster with 40,000 sources has 80,000 |
| Ask for that one socket with `sock_diag` | It needs three C functions, and some sandboxes and kernels lack it |

We use `sock_diag`, and search `/proc` only where it has never answered. The node first looks up its own end of the connection. That
must exist, so it shows whether `sock_diag` works, and it gives the node's own user too. Neither cost was measured: the question is
asked once for a connection, and never for events.

## Two answers that must not be believed

- A socket that its process has closed may be listed as root's. Anyone could send a request and close at once. So an entry counts only
  if it has an inode.
- Asked for a connection that does not exist, `sock_diag` gives the listener on that port. So the remote port is compared.

The first also applies to a connection that has not been accepted yet. A node that opens a link therefore asks again, for up to 3 s,
before it says anything. Without that check, a user who listened on a dead node's port would be sent its copies of the logs.

## Folders

Setting the folder to 700 is one call, and is wrong for `--data /tmp`, and impossible on a mount point that another user owns. So the
node closes its own entries too, and leaves alone a folder that others evidently use. A umask of 077 would not close the files of an
older folder.

## The checks in detail

The node asks the kernel which user owns the other end of a loopback connection, over IPv4 or IPv6. It asks once for a
connection, and never for events. Anyone else gets a 403, and so does a caller that the kernel cannot name, such as one that
has already closed its socket. A node does not start without credentials on a system other than Linux.

Links between nodes are checked at both ends. Another user can neither speak as a node, nor receive a node's messages by
listening on the port of one that is down. So all of a cluster's nodes must run as one user.

- A proxy or a port forward calls as the user who runs it. One that root runs gives its clients every right.
- Commands and emitters check who listens. They trust their own user and root. Another user is refused once a node of someone else has answered them, or if one of those two listens at a listed address.
  So a client of another user's cluster that starts while a stranger holds a node's port may take that for the cluster.
- `destinations add` sends secrets, so it must run as the nodes' user, unless that is root.

At every start a node takes away the rights of its group and of others from its folder, and from `state/`, `settings` and
`membership` in it. `up` does the same for its folder and `logs/`. A folder that has the sticky bit, or holds another program's
folders, keeps its own mode, and only those entries are closed. If neither can be done, the node does not start.
