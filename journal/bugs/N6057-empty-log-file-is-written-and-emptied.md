# N6057: an empty log file that is written and emptied between two looks loses its lines with no gap

State: open

**Found by** a tester, which is a model, that read an exemption in `LogFaultsPropertyTest`, and then tried it on real processes. Its control, with no truncation, passed.

**How it showed.** While the agent was down for a second, an empty file got one line and was truncated. The order that this line had shipped was a violation.

**Cause.** The agent has read nothing of the file, so its size shows no truncation. The test calls such lines untraceable, but the file's time of modification has moved.

**Test.** None in the suite.
