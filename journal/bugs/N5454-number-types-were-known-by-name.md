# N5454: A domain's number, or an unsigned one, was another key

State: fixed

**Found by** a tester, which is a model, with real Postgres 15, MySQL 8.4 and the manual's whole recipe. The key `1000.00` did not meet a `bigint`'s 1000, so a deadline that was met was blamed.

**Cause.** `ColumnType` knew a number by three exact names, and took any other string for text. MySQL adds `UNSIGNED` and `ZEROFILL` to the name, and Postgres gives a domain's own name.
`money` had the same fault. And text was known by part of a name, so a domain `varcode` over `char(9)` kept its padding.

**Fix.** A name that is not known no longer means text. Real records showed that a domain has its base type's length and scale, also through another domain:

| Base type | Length | Scale | Its strings are |
|---|---|---|---|
| `numeric(9, 2)` | 9 | 2 | Numbers |
| `numeric` | 131089 | 0 | Numbers |
| `varchar(9)` | 9 | 0 | Not told from `numeric(9)` |
| `text` | 2147483647 | 0 | Not told from `money` |

In the last two, a string is unknown if Debezium could have written it for a number, and it would read otherwise as one. An enum has a name in Kafka Connect, so it stays text.

**Test.** `RowChangeTest`.

**Cost.** In a domain over text or `money`, `1.50` is a gap. These numbers no longer fit a `text` field, as a plain `numeric` does not.

**Left.** Where types are not sent, as in JSON without schemas, `7` and `7.0` are still two keys. The manual says so.
