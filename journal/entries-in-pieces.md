# Entries in pieces

A lane's entry is at most a few MiB, but its batches are not. An event may go to every shard, once for each declaration of its type. With 32 shards, one post of 4 MB became 128 MB in a heap of 256 ([N2201](bugs/N2201-one-post-stops-the-cluster.md)).

| Option | Outcome |
|---|---|
| Bound what an entry may multiply to when it is formed | It needs no new message. But a post is one entry, and an emitter's frame cannot be refused. Shards also split after an entry is written, and entries that are in logs already would still stop nodes |
| Serve a few ranges at a time | It bounds the shards and not the declarations, and a node still receives a whole entry for each of its copies. Bounding that by acknowledgements can deadlock, since a copy withholds them from a lane that is ahead |
| Pieces whose places hold for one session | Built first. A copy that lost a piece had to drop its whole inbox and read it again, so being behind made more work. It also needed an acknowledgement of its own |
| **Pieces whose places hold everywhere** | Chosen |

A place is an offset and a count of the entry's events and notices. It depends on the entry alone, so any feed can go on from it, under any program. A subscription is still the whole state of a copy, and a lost piece is repaired as a lost delivery is.

- A copy takes an entry's frontier only with its last piece. A checkpoint names whole entries.
- The gap for a block's keyless events goes with the piece in which the block starts, so its ID does not depend on where pieces end.
- A copy that has part of an entry counts as having seen it, when a lane has lost the end of its log.
- The smallest piece is one event, for all its shards and declarations.
