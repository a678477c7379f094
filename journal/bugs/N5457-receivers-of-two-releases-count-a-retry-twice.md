# N5457: beside nodes of 0.3.0, receivers of two releases count a retry twice

State: open

**Found by** a tester, which is a model, that upgraded a cluster under load, with one `otlp` receiver of 0.3.0 and one of 0.4.0.

**How it showed.** A third of the requests were sent to both receivers, byte for byte. Of about 26,700 spans, 2,571 gave a false violation of `at most once`. One span shows it too.
Two receivers of 0.3.0 count it once. With new nodes it is no violation, also if a new receiver replaces an old one between the tries.

**Cause.** By reading: the two releases hash a record differently. A new lane knows the version of a batch's IDs, and doubts what it cannot compare. An old lane takes both hashes for new records.

**Fix.** None yet. A new receiver could refuse to start while a node is old.

**Test.** None in the suite.

**Left.** All of it. The upgrade steps ask for the nodes first, but nothing enforces that.
