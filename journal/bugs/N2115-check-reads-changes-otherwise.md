# N2115: `check --debezium` gave violations that a cluster does not

State: fixed

**Found by** a tester, which is a model, with `finds/kafka/check_reads_changes_backwards.py`, and by a model's audit of the limits (N2966).

**Cause.** An export whose times never rise was taken to be newest first. Repeats and snapshots were dealt with only in the `kafka` command.

**Fix.** `--debezium` keeps the file's order. Both commands use `RowChange` and `Repeats`. In a file, a snapshot is a gap from the change before it, unless it is older than every change.

**Test.** `RowChangeTest`. **Cost.** About 50 MB for the last 400,000 changes. An export has no keys, so equal changes at one place count once. `send --debezium` leaves repeats out too, but makes no gap for a snapshot.
