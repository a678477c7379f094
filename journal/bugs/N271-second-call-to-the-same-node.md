# N271: a relay's second call went to the same paused node, under another name

State: fixed

**Found by** a model that tried to break the [fix of N212](N212-newcomer-of-another-type-is-late.md).

**How it showed.** With `--cluster localhost:7400`, a pause of that node still made two new jobs of three late.

**Cause.** The addresses that nodes announce are added after those that were given, so the next in the list was the same process.

**Fix.** The second call goes half the list on, and a third to its other end.

**Test.** `RelayCallsTest.norOneThatItKnowsByTwoNames`.
