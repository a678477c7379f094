# L14: one request stopped node after node

State: fixed

**Found by** models, in reviews of the server's and the cluster's code, each then reproduced on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Half a surrogate pair in a name or a comment stopped every node that got it | The CBOR writer threw inside an actor | It writes U+FFFD. A relayed log's name is made well-formed first, or the lane would not find it again |
| The 4,097th undeclared name of one source, or a post of 4,200 types, stopped two nodes | The lane passed them through the emitters' format, which has a limit | Posts' types have a note of their own, and a source gathers at most 256 undeclared names |
| 72,000 undeclared names closed a lane for good | They counted against the lane's types | Past 4,096 names they are one mark, which gives every later type a past. They never refuse a source |
| A post of 1,000 sources and 300 types made a message of 68 MB | Each source was logged with all the types | They are logged once. An entry also ends after a post once it has 512 KiB |
| Listing 2,500 sources of 1,000 types stopped the lane's node | Each repeated its types | Each list of types travels once |
| Any message over 64 MiB stopped its sender | It threw | It is dropped and logged |

**Tests.** `ManySourcesTest`, `PeersTest`. The six scripts pass.

**Cost.** A message that is too long now stalls whatever waits for it, with an error in the log. None is known.

**Left.** A list of sources is still built whole as JSON on the node that answers.
