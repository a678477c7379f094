# V7: a refused post left no gap, or one in the wrong place

State: fixed

**Found by** a model's review of the server, reproduced on real processes.

**How it showed.** An order, a payment that got 400, and an audit gave the false violation "unpaid", in five ways.

| Way | Cause | Fix |
|---|---|---|
| The payment's key was unreadable, and the client sent another order's payment next | Any event of the type struck out a keyless one | A keyless event is never struck out |
| The same, from a source with its own times | The gap was put at the arrival | It runs from the source's last promise |
| The type was spelt with a JSON escape, or the events were strings in an array | The search for types read raw text | It unescapes first, and searches strings |
| `?source=100%`, or a space in the address | The request was refused before it had a route | It reaches the route with its body, and is refused there |
| A head over 16 KiB | The same | It reaches the route without its body |

A softer rule for the first was tried on paper: strike a keyless event if the new post also repeats the right lines. A client that drops the bad line and
fills its batch up with the next event passes that test, so it would have kept the false violation.

The same change stopped one zero byte in a refused line from putting every rule in doubt (part of V20).

**Tests.** Five cases of `RefusedPostsTest`, and `RefusedTimesTest.anUnreadableEventOfASourceWithItsOwnTimesMayBeAsOldAsItsPromise`. The reviewing model's script passes.

**Cost.** A line whose keys were unreadable is a gap for its type even if it is mended at once.

**Limit.** On a secured node, a request that breaks off before its `Authorization` header has no valid token, and so makes no gap.

It cannot be told from a stranger's, and a gap for it would let anyone who reaches the port blind every rule. Its client gets no 200, so nothing that was accepted is lost. The manual states this.
