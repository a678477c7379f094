# L12: an emitter waited for ever for an answer

State: fixed

**Found by** a model that ran 10,000 new simulator seeds. It was behind every failure of progress in them.

**How it showed.** A restarted primary answered a hello by asking for the time, and lost power. The lane failed over, and the emitter never followed.

**Cause.** Nearly any reply ended the wait for an answer, but a party that has said hello or closed sends nothing more, so nothing began another.

**Fix.** A connection expects an answer for as long as any of its parties is greeting or closing.

**Test.** `ForgottenRequestTest`. **Cost.** None.
