# N3978: One refused start of `kafka` leaves a gap open

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/kafka_refused_once_blinds_rules.py`. Its control passed.
**A token with `--types`, and a command that first lacks the option.** It failed in 2 of 2.
A source named like the topic stays silent, though the command runs and nothing is missing.

**Cause,** from reading the code. `DefaultGroup.keeperOf` first asks under the group's full name. That 403 opens a stand-in, and no log of that name is ever let in.

**Fix.** Both questions name no types, which any token allows. So only the log that will be used is refused, and its stand-in ends
when it is let in. Asking under the usual name first would have left the bug for a group that 0.2.0 kept under its full name.

**Test.** `DefaultGroupTest`, which fails without the fix. The script and its control pass.

**Cost.** The time from a refused first start to the next is a closed gap, since the topic is read only from the later one.
