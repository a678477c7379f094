# N6901: some errors gave the wrong advice, or scrolled away

State: fixed

**Found by** the same trial as [N6900](N6900-mistakes-that-passed-in-silence.md), and by files saved in other ways.

**How it showed.**

| Input | The answer was |
|---|---|
| A missing or wrong option | One line, and then up to 50 of help |
| `slicewatch help rules` | "Did you mean: slicewatch otlp" |
| `event order.placed(…)`, `rule paid-once` | "list the fields", "name the key" |
| A no-break space or a curly quote, as pasted from a wiki | "remove it" |
| `node --credentials secrets`, as `up` takes it | "Is a directory", with status 3, which systemd retries |
| `inspect` under a gap | "see 'slicewatch gaps'", which is no command |

**Cause.** Defaults of the parser of options, and advice that was written for another mistake.

**Fix.** Each names its cause and the remedy. A no-break space is still refused, since a node of 0.3.0 could not compile a stored file that has one.

**Test.** `UsageMistakesTest`, `CompileErrorsTest#helpsWithNamesAndSignsFromOtherPlaces`.

**Cost.** None.

**Left.** Nothing.
