# N2317: Node starts workers without end if its emitter is made in a preloaded module

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/node_preload_starts_endless_workers.py`. This is its account. No fix has been merged.

`node_preload_starts_endless_workers.py`. **Crash, once threads or memory run out. Plain use** (`NODE_OPTIONS=--require`, with `cluster`). Runs: 3 of 3.
The script stops it at 20 sources.

**Cause, read.** `DirectSpool` clears `execArgv`, but its worker still obeys `NODE_OPTIONS`. **Fix.** Pass an `env` without it.
