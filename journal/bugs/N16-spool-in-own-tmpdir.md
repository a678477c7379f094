# N16: a spool in the application's own temporary folder was never adopted

State: fixed

**Found by** a model testing the emitters on real processes.

**How it showed.** With a small `/dev/shm` and its own `java.io.tmpdir`, as under Tomcat, a killed application's events never arrived, though an agent ran.

**Cause.** Writer and adopter each took their second folder from their own property.

**Fix.** `/tmp` comes before it, for both. **Test.** `SpoolFilesTest`. **Cost.** None.

**Left.** Where `/tmp` is private or cannot be written either, `SLICEWATCH_SPOOL_DIR` must name a shared folder.
