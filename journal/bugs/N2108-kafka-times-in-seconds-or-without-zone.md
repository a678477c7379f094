# N2108: Kafka times in seconds or without a zone are taken at face value

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/kafka/wrong_times.py`. This is its account. No fix has been merged.

Cases of `wrong_times.py`. The causes are read. No MySQL or MongoDB was run: their envelopes follow Debezium's source.

| Case | Kind, and what it takes | What happens | Fix |
|---|---|---|---|
| `seconds` | False alert. Plain use with MariaDB or MongoDB beside a finer feed | A time in whole seconds gets a bound of 50 ms | By `source.connector`, demand `--time-error 1s` |
| `incremental` (fixed since, in N2103) | False alert, withdrawn, and loss. An incremental snapshot while the connector lags, with `--progress records` | The snapshot's rows promise the present | In `RelayedEvents.progressNs`, let such a row promise nothing |
| `local` | Loss, as gaps. Plain use | Avro's `local-timestamp-millis` is taken for UTC in spite of `--zone`, so every record is refused | In `AvroValues.numberOrTime`, write it as a local date and time |
