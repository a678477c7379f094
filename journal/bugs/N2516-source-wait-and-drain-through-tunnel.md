# N2516: `--source-wait` cannot be raised, and a drain through a tunnel fails

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/operations/small_wrongs.py`.

Each case showed in 2 runs of 2. The causes were only read. The script's case `advice` is part of N2510.

| Case | What happens | Cause, and a fix to try |
|---|---|---|
| `source-wait` | The manual says to raise `--source-wait`, which cannot be done. Given at a restart, every node exits with 2. With `--bootstrap` it is ignored in silence, and `restore` overwrites a new cluster's | It is fixed at founding, and `Requests.succeed` takes the backup's. Add a command for it |
| `tunnel` | `node drain` through one forwarded port starts the drain, and exits with 3, "unknown host" | `MemberCommands.Drain` then asks only the members' own names. Ask `--cluster` too |

**Fix.** `node drain` also asks the addresses of `--cluster`, and takes the word of a drained node that it has left. A restore keeps the source wait of a new cluster that was founded with one.
A node that is restarted with the option says that this is the way to change it, whether it refuses to start or, with `--bootstrap`, goes on.

**Test.** `DrainThroughTunnelTest`, with a mock node, and `StopAndRestoreTest.aRestoredClusterTakesWhatSendersSentBeforeAndPassesThatOn`. They were not run without the fix. Both cases of the script and their controls pass.

**Left.** No command changes a running cluster's source wait. A new cluster's 30 s counts as not given, so to go back to that, edit `source_wait_ns` in the backup.
