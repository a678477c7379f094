# N1523: doubt from a look-up is wider than it need be, and `inspect` does not show it

State: partly fixed

**How it shows.** A late event that is looked up withdraws the violation of another user, with another login. And `inspect` lists no gap for a key whose count rests on a match that a gap may have changed.

**Cause.** Such a late event is [a gap with unknown keys](../../docs/semantics.md#look-ups). `inspect` asks only `Doubts.gapsDoubting`, which does not list doubt about a match.

**Fix.** `inspect` [now lists it](N2814-window-doubt-survives-dismissal.md).

**Left.** The withdrawal. `LookupScenariosTest.butNotThoseOfAnotherLoginAndUser` is expected to fail.
