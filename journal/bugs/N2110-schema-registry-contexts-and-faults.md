# N2110: a schema registry's contexts and faults misread or stop records

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/kafka/registry_troubles.py`. This is its account. No fix has been merged.

Cases of `registry_troubles.py`. The causes are read, and all lie in `SchemaRegistry`.

| Case | Kind, and what it takes | What happens | Fix |
|---|---|---|---|
| `context` | False alert. Plain use of contexts | A record is read by another schema with that number, and the payee is blamed for the payer | Ask with `?subject=TOPIC-value`, and cache by topic |
| `behind` | Loss, as gaps. One answer from a replica that is behind | If the second question about a Protobuf schema gets 40403, `fetch` builds an empty schema and keeps it. Every later record of it is a gap until a restart | Treat it like the first 40403 |
| `stall` | Hang, with no warning. The registry stops in the middle of an answer | The second address is never tried | Bound the whole of `http.send` |
| `deleted` | Crash. A reference is soft-deleted | Exit 2, with advice that blames the URL | Ask with `deleted=true` |
| `tls` | Hang, with a warning. A private CA | `schema.registry.ssl.*` is ignored, and the failed handshake counts as an outage | Read those settings, or exit with 2 |
