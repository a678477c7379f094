# N3302: a Kafka transaction that is written for over 30 s is refused whole

State: open

**Found by** a tester, which is a model, at commit f42c316b, with `finds/relays/open_transaction_is_late.py`. This is its account. No fix has been merged.

`open_transaction_is_late.py`. **Loss, as a gap. No fault.** With `--max-delay 55s`, all 500 records of a 50 s transaction were late.
A draft with 40 s and `--max-delay 45s` passed, which is not explained. The manual allows a gap for standing still, but kafka.md now
excepts "a large transaction" that is being written.
**Cause.** `Partition.send` reports a backlog only if the committed position moves. **Fix.** Count an end that rises behind an open transaction.
