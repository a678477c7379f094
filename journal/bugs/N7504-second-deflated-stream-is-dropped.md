# N7504: part of a deflated post was dropped, with a 200

State: fixed

**Found by** two testers, which are models, on real nodes of 0.4.0.

**How it showed.** A body of two zlib streams got 200, and the second's events were lost with no gap. So were all those of a stream that needed a dictionary.

**Cause.** `InflaterInputStream` just ends in both cases. The same had been mended for gzip alone.

**Fix.** Unless the inflater has finished and has used the whole body, the post gets a 400, which is a gap.

**Test.** `CompressionTest`.
