# N2516: `--source-wait` cannot be raised, and a drain through a tunnel fails

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/operations/small_wrongs.py`. This is its account. No fix has been merged.

Each case showed in 2 runs of 2. The causes were only read. The script's case `advice` is part of N2510.

| Case | What happens | Cause, and a fix to try |
|---|---|---|
| `source-wait` | The manual says to raise `--source-wait`, which cannot be done. Given at a restart, every node exits with 2. With `--bootstrap` it is ignored in silence, and `restore` overwrites a new cluster's | It is fixed at founding, and `Requests.succeed` takes the backup's. Add a command for it |
| `tunnel` | `node drain` through one forwarded port starts the drain, and exits with 3, "unknown host" | `MemberCommands.Drain` then asks only the members' own names. Ask `--cluster` too |
