# Checking, routing and decoding an event

Behind the sieve, what a lane does to each event is no longer small: it checks it, and later reads it from the log, hashes its keys
and packs it into one batch for each range. Each shard's twin then decodes the batch for the sieve.

## Method

`journal/routing/LaneStages.java` has one lane with 10,000 sources, deliveries of 512 KiB, 16 ranges and the standard keys. It reads
8 MB between stages, to empty the cache as other actors do. The machine was shared and busy, and equal runs differed by 30% or more.
So the figures are the least of 7 to 20 rounds, in ns an event, and small differences mean nothing. On real nodes before these
changes, at 200,000 events a second, routing and building took 243 ns and checking 98.

| Stage | Before | After | Floor, estimated |
|---|---|---|---|
| Check | 56 to 62 | 33 to 46 | 20 |
| Read, hash and stage | 106 to 127 | 81 to 93 | 45 |
| Build the batches | 86 to 145 | 49 to 63 | 25 |
| Decode for the sieve, each twin | 159 to 182 | 97 to 110 | 55 |
| Bytes in all of an event's batches | 91.0 | 92.9, or 89.8 with children placed by their own key | 75 |

The floors are from what cannot be avoided on this machine: 5.5 ns to hash a key, about 4 ns for each dependent length, and two
mispredicted branches an event. An event goes to 1.9 ranges, so a twin hashes its keys nearly twice. The check's gain includes the
reading of varints a word at a time, which was [another change](transport.md).

## What each change gained

| Change | Gain |
|---|---|
| Four columns for eight: source and bounds in one, and length, type and flags in another, packed once for each event. A batch is put together in a warm buffer and copied, and short rows go as five words | Building, from about 125 to 57, for 2% more bytes |
| One table look-up for a leading key's range, and linked lists for arrays | Reading, from about 120 to 93 |
| The matcher hashes only keys, and walks flat lists | Decoding, from about 180 to 130. Four columns took it to 105 |
| UTF-8 checked by a table of states, with no branch on its bytes | Checking keys of 120 bytes that are not ASCII, from 440 to 113 |
| Types that are alike share their plans | Decoding with 3,000 rules, from 273 to 227 |
| No table of fields' offsets in the cursor, and a head of one byte read at once | Checking, from 39 to 33, which is within the noise. With 30 fields, from 320 to 283 |

Thirty fields still cost 283 to check and 215 to read, about 9 ns a field each time.

## What failed

Whether a hash is in a shard's range cannot be predicted, and a wrong guess waits for the hash. So the matcher was made to hash 64
events first, and match them afterwards (`routing/hash-first.patch`). It took 129 and 131 ns against 107 and 107, in runs whose other
stages were a tenth slower. With 3,000 rules it made no difference. The stage is bound by its instructions, and the second pass adds some.

## Not built

| Option | Why |
|---|---|
| Checking and packing in one pass | An event is checked before it is logged, and routed only once it is committed, perhaps by another primary. One pass needs a table beside each entry, and the present path as well for entries read from disk. It would save the second walk, about 30 ns |
| Sorting a delivery once, and not each range's share | Sorting is 2% of the harness, and handing out the sorted events would cost as much |
| Batches that are not sorted, as in the prototype | Sorting is 6 ns a copy. A shard finds each window in a batch by its times |
| Sending the hashes | 8 bytes a key, to four receivers, to save each 5.5 ns |
| A reference for each repeated account | Measured: 14 to 15% of the batches' bytes. Shards would have to copy each event to read it |
| Deflate at its lowest level | Measured: 23% of the bytes, at 19 ns a byte, which is more than all the rest of an event's cost |

With six nodes the batches are about 150 of an event's 250 bytes on the network. Either of the last two leaves over 210, so the
target of 160 cannot be met in the batch's format. It needs fewer copies on the network.
