# N3978: One refused start of `kafka` leaves a gap open

State: open

**Found by** a tester, which is a model, with `finds/connectors/kafka_refused_once_blinds_rules.py`. Its control passed.
**A token with `--types`, and a command that first lacks the option.** It failed in 2 of 2.
A source named like the topic stays silent, though the command runs and nothing is missing.

**Cause,** from reading the code. `DefaultGroup.keeperOf` first asks under the group's full name. That 403 opens a stand-in, and no log of that name is ever let in.

**Proposed fix, not tried.** Have an allowed question end its log's stand-in, or ask under the usual name first.

**Test.** The script, which `finds/open.txt` lists.
