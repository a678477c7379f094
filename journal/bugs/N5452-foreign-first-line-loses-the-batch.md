# N5452: a foreign first line still cost a shipper its batch

State: fixed

**Found by** a tester, which is a model, among the fixes for 0.4.0. No release had it in this form.

**How it showed.** A post got 400 if it began with NULs, backspaces, a lone `{` or `["GET /x" 200`. A line that was cut after a backslash swallowed the next event.

**Cause.** The layout of a body, and whether it is binary, were guessed from its first bytes. An escape could skip a line break.

**Fix.** A body is binary only if no record of it can be read. A bracket and a quote open an array only if a bracket ends the body. A lone brace opens an object only if a quote or its end comes next. Nothing escapes a line break.

**Test.** New cases of `PostedEventsTest`. One of its checks demanded that control characters on a line of their own refuse the post. It now has them on the event's line.

**Cost.** None.

**Left.** A first line that starts with `[{` and never closes cannot be told from an array that was cut short. That post is refused, and is a gap.
