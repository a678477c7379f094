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
