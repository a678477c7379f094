# N155: a folder of a newer release was called a bug, and its node restarted for ever

State: fixed

**Found by** a model that followed the runbooks on real processes.

**How it showed.** A newer controller's file gave a stack trace and status 3, after which systemd starts a node again each second. If only the file `clock` was newer, `settings` was rewritten before the refusal.

**Cause.** Those records threw a plain exception, and nothing gave `NewerFormatException` the status of a refusal. The clock was read only once the node ran.

**Fix.** A newer format ends a node with status 2 and one line, wherever it is met. The clock's format is checked before anything is written.

**Test.** `NewerFolderTest`. **Cost.** None.
