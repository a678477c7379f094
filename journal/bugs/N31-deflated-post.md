# N31: a refused post with a deflated body often left no gap

State: fixed

**Found by** a model that was asked to break the fix of V7, which caused it. No release has it.

**How it showed.** 100 payments were posted with `Content-Encoding: deflate` and refused. All 100 orders then got a false violation. 36 of 200 random batches did this.

**Cause.** To spare text with one stray control character, the fix of V7 looked for such characters only in a body's first 16 bytes. Gzip has one there. Deflate starts
with two printable bytes and then is random, so the body was searched as text, and named no type.

**Fix.** A body with any `Content-Encoding` but `identity` counts as unread, and so does one with more than three control characters in its first KB.

**Test.** `RefusedPostsTest.aCompressedBodyLeavesAGapWhateverItsBytesLookLike`.

**Cost.** None.
