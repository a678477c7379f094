# Running in containers

## One command line for every node

`--init` on a wiped volume founds a second, empty cluster, and emitters that reach it are checked against no rules.

| Weighed | Why not |
|---|---|
| Pod 0 founds if it can join nobody | After an outage in which pod 0 lost its volume, it starts first and founds |
| A Job that founds once, or a mark in a ConfigMap | It works only on Kubernetes, and the nodes would need rights to its API |
| Any majority of empty nodes founds | Two wiped nodes of three would leave the third's data behind |

With `--bootstrap`, only the first may found, and only when all the others say that they are empty. To say so, an empty node holds its port with the JDK's small HTTPS server and the cluster's
key, until it founds or joins. The list has every node, so growing restarts the others. A list of only the first three would let three lost volumes found a cluster beside seven that hold the data.

The liveness probe is a TCP connection, since `/healthz` fails while a node waits for the others. With zones there is a StatefulSet for each, since a pod cannot read its node's labels before Kubernetes 1.35.

## The image

Jib builds it with no daemon. In the `cli` module it would add every jar a second time, so it has a project of its own, which takes the release folder. No registry could be reached, so it has been built only on `scratch`.

## X7 to X10

A model ran the product as containers would, and these came of it.

| | It showed as | The fix |
|---|---|---|
| X7, names | A node with a new address stayed out for 31 s | Commands keep answers, and failures, for 1 s. A name with several addresses was always dialled at its first, so clients now draw another after a failure. It is back in 9 s, against 7 s with the same address. The emitter does not change its application's cache |
| X8, hardened hosts | With a `noexec` temporary folder a node silently lost epoll, and healed in 51 s | Netty's and Kafka's native code is unpacked in the release, and loaded from there. It heals in 5 s. A node without epoll says so. RocksDB already used the data folder |
| X9, credentials | The agent kept its first token. OAUTHBEARER could not work | All commands follow the file, with the emitter's class. Kafka's client needs two libraries that it does not declare. The first guess was jose4j alone, and the error hid its cause, so it now gives the whole chain. `jdeps` named the other, Jackson 2 |
| X10, conventions | See below | |

- Java's HTTP client refuses a host with an underscore. Moving delivery to another client would have risked all that was learnt of strict receivers, so such a request goes to the address with a `Host` header. TLS forbids such names, and the error says that.
- `Retry-After` is kept in the poster, so it also holds for reminders and troubles. It is capped at 5 minutes.
- An idle connection stays for 620 s, since load balancers keep theirs for up to 600 s. Idle connections already had a bound on their memory. The 60 s still hold for a body and for an answer.
- `absent(slicewatch_ready == 1)` stays quiet while any other cluster is ready. The alert now remembers each cluster for a day.
- Of X11, a line of `null` is skipped in a file, though not in a post, where it may be an event that its sender failed to write. And events wrapped in one member get the right advice. They are not read.
