# N5056: A gzipped post was called bad JSON

State: fixed

**Found by** a tester, which is a model, from a public report about Fluent Bit. The post got a 400 with no word of gzip, and was a gap for every type.

**Cause.** Posts were never decompressed, though files and OTLP requests were.

**Fix.** The port undoes gzip and deflate before it admits a post, so the limits on size and memory apply to what comes out. Other compression is refused by a message that
names these two. The header alone refuses nothing, unless it says `deflate`, since plain bodies with a wrong `Content-Encoding` have always been read.

**Test.** `ShippedPostsTest.aCompressedBodyIsReadUpToTheSameLimit`, which failed without the fix.

**Cost.** The port's thread does the work, up to 4 MiB for a post.
