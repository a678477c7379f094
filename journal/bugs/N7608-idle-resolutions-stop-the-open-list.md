# N7608: one team's healthy traffic stopped the list of open violations for everybody

State: fixed

**Found by** a tester, which is a model. A rule had `on ok resolve` in its first state, and 400,000 healthy keys. At `--memory 512m`, `alerts --open` then got a 400 for every team.

**Cause.** `OpenViolations` kept an entry for each resolution, in one table for all rules.

**Fix.** A filter of fixed size says which slices may have had a violation, and only their resolutions are kept. Answers stay exact, since the log is read again from the time of any violation that is as old as a resolution that was passed over. Each rule has its own table, and if memory runs out only the largest is given up.

**Not used.** Keeping the open violations, since a storm of millions then fills the table. Filtering every rule's violations, which decodes each storm. Only those of rules with a resolution are.

**Test.** `OpenViolationsTest`, which also compares the list with a naive one for random orders of storing.

**Cost.** A node's first list reads the log twice if any rule resolves.

**Left.** Such resolutions still count against `--max-size`, where the rules with the most verdicts lose theirs first. A rule whose ended violations fill the memory still has no list.
