# N19: Python's `trace=` overwrote a field named `trace`

State: fixed

**Found by** a model testing the clients on real processes. The key changed silently, and gave a false violation.

**Cause.** Both have one member in the log, and the option was written last.

**Fix.** The field wins, as in Node. A member `@trace` would keep the evidence's trace ID too, but would need every node to read two names.

**Test.** `ClientFilesTest` (`a_field_named_trace`). **Cost.** Such an event shows its field, if that is a trace ID, and not the option.

The same mistake in JSON is [N2411](N2411-field-spelt-like-a-reserved-member.md).
