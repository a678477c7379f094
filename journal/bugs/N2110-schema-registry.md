# N2110: the schema registry gave wrong schemas, or stopped a partition for ever

State: fixed

**Found by** a tester, which is a model, with `finds/kafka/registry_troubles.py` and `finds/kafka/unknown_schemas_stop_partition.py` (N2106). The registry was a stand-in.

| What went wrong | Cause | Fix |
|---|---|---|
| A record was read by another context's schema | It was asked for by its number alone | It is asked for, and kept, by its topic's subject. If the registry lacks that, by its number |
| One answer from a replica that was behind spoilt a Protobuf schema for good | The second question's "no such schema" became an empty schema | What the registry has said that it has is asked for 12 times |
| An answer that stopped halfway was waited for without end | The timeout ended with the headers | It covers the whole answer |
| A soft-deleted reference ended the command | | It asks with `deleted=true` |
| A private CA looked like an outage | `schema.registry.ssl.*` was ignored | It is read, and a certificate that is not trusted ends the command with 2 |
| About 100 unknown schemas in one poll stopped its partition | The whole poll was given up at each, and the answers were forgotten after 5 s | The records before it are kept, all are asked for at once, and an answer stays until it has been used |
| A number of 8 bytes as a key was null | It seemed to name a schema | A key of 8 or 16 bytes that no schema fits is plain bytes |

**What failed.** Keys were at first read only with `--metadata`, or if an option named them. But any option that names metadata lets rules read the key, and `KafkaTest` does so.

**Many unknown schemas.** 1,500 of them take 3,000 questions, and on crowded cores both cases of the script had failed once, untraced.
The case `slow`, whose registry takes 0.4 s, made that certain: all 1,501 good records were late. The questions are answered in turn, so
no record can be read until half of them are, and the partition counted as silent. It now tells the cluster of a backlog
while answers about its topic keep coming. A registry that is down still makes a gap after the source wait.

**A limit.** Eight bytes that start with a zero may truly be a key with a schema. Only the registry can tell, so the wait stays.

**Test.** `RecordReaderTest`, whose case of a slow registry fails without the fix. The case `slow` and its control pass. Only the script
makes a TLS handshake. **Cost.** A schema is fetched once for each topic, and an unknown one is asked for twice.
