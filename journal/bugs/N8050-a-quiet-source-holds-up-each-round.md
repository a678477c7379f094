# N8050: a quiet source held up each round of a backlog

State: fixed

**Found by** a model, reading the code to learn why lanes took a backlog at only 2.3 times the load, with idle cores on both sides.

**How it showed.** A round of credit took half a second or more, however little it carried.

**Cause.** A lane told every waiting connection of a rise, and then forgot it until it said again that it was out of credit. A source whose next event lay beyond the new credit too had nothing to send, and so said nothing.
It missed the next rise, and every source then waited for its next periodic frame. Among thousands there is always such a source.

**Fix.** A connection waits until the credit is unlimited, and is told of a rise only if its promise is short of it. That also spares the writes that were of no use.

**Test.** `CreditRoundsTest`. With [two smaller changes](../lanes-in-a-backlog.md#rounds-of-credit), 90 s of backlog take 3.9 s there, where they took 14.1.
