# N5051: A captured header could not be a key

State: fixed

**Found by** a tester, which is a model, with services that OpenTelemetry's agents instrumented. The order was in a header, and `otlp`
rejected every span that read it.

**Cause.** OpenTelemetry's conventions make a captured header an array of strings, even if it has one.

**Fix.** `ExportReader` gives an attribute with `.header.` or `.metadata.` in its name as its value, if all of its values are equal.
Several different values stay an array, and are a gap for an event that reads them.

I did not unwrap every array of one. In the general reader, that would accept `"amount":[1]`, which is a wrong type. In `ExportReader`
alone, it would break a `sum` over an attribute that happens to have one member.

**Test.** `ExportHandlerTest.aCapturedHeaderWithOneValueIsThatValue`, which failed without the fix.
