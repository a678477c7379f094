# N114: after its spool was deleted, Node's `emit` returned true and nothing arrived

State: fixed

**Found by** a model that tested the Node emitter on real processes. baf7057 has it too.

**How it showed.** The spool folder was deleted, as a cleaner of `/tmp` may do. Ten more events were written to the deleted file. They were a gap, so there was no false violation.

**Cause.** [L19](L19-python-loses-events.md)'s check was given only to Python.

**Fix.** `emit` checks that its log still has a name, and otherwise opens a new spool.

**Test.** `ClientFilesTest.nodeLosesNoEventSilently`. **Cost.** One more system call for each event.
