# N2323: with a spool path of 76 bytes, no source ever closes

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/longest_spool_path_never_closes.py`. This is its account. No fix has been merged.

`longest_spool_path_never_closes.py`. **A leak of sources and files. Plain use, at the documented limit.** Runs: 3 of 3.

**Cause, read.** The JDK takes socket paths of only 106 bytes, and `LivenessSocket.hasEnded` takes its error for life. An agent that mounts the volume at a longer path than the application would do the same.
**Fix.** Have the agent refuse such a folder, and lower the limit to 75.
