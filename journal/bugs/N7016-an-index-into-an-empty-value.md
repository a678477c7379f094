# N7016: a path with an index was an error where one with dots is missing

State: fixed

**Found by** a model that tested `check` of 0.4.0.

**How it showed.** For an optional field from `legs[0].account`, a record was refused if `legs` was `""`, `[""]` or `[[]]`, or if its first member was a string that holds a JSON object.

**Cause.** Dots are followed by the line's scanner, and indexes in a parsed tree. The second knew only null as missing, and looked into no string.

**Fix.** At each step of such a path, a string stands for the JSON that it holds, and an empty value leaves the field missing.

**Test.** Three cases of `PartsOfMembersTest.aPartIsRead`, which fail without the fix.
