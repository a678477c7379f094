# N3974: A second numbered receiver answers 200 and discards its types

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/second_receiver_discards_its_types.py`. Its control passed.
**Loss with no gap, and no fault.** It takes one sender that exports to two receivers, whose tokens have
different `--types`. It failed in 2 of 2, each with all 10 captures lost.

**Cause,** from reading the code. A sender has one position for all receivers. The first ignores a type that its token lacks, and moves the position. The second sees a repeat.

**Fix.** The sender's bookmark now has a hash of the types of the receiver that wrote it. A receiver that finds numbers passed
under another hash rejects those records, names the cause in `partial_success` and in its log, and makes a gap for its own
types. That gap reaches back to the last record that it knew of, so it covers requests that reached only the other receiver.
It lies in the receiver's own log, since the sender's log has the other's types. Such a sender is remembered for a day.

| Option | Why not |
|---|---|
| A position for each set of types | Adding a type to `--types` would start every sender anew. Retries would count twice, and the old sources would stay silent |
| The first receiver makes the gap | Its token must not be able to blind another team's rules |
| The second treats its types as sampled | One retry across a change of `--types` would cost 10 minutes of suspects |

**Test.** Three cases of `NumberedSendersTest`. Two fail without the fix, and the third shows that adding a type makes no gap.
The script and its control pass.

**Cost.** The setup gives suspects, as it always did with unlimited tokens. While receivers of old and new `--types` share senders,
there are gaps too. Two sets of types have the same hash once in 125,000. A receiver that a sender never reaches cannot know of it.
