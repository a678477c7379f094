# N6052: a log counts twice if two routes add different attributes to it

State: open

**Found by** a tester, which is a model, on real processes, from what [N5150](N5150-otlp-repeat-by-content.md) had left. Its control, with equal attributes, passed.

**How it showed.** A log came twice with the same type, span, nanosecond and declared fields. Only an attribute that named the gateway differed. It broke `at most once`.

**Cause.** `OtlpIds.ofContent` takes every attribute of a log for part of its identity.

**Test.** None in the suite.
