# N5052: `rules test FOLDER --strict` passed a folder that did not compile

State: fixed

**Found by** a tester, which is a model, while trying rules in CI. A rule file with no tests was never read, and nor was a subfolder.
Files that shared events could not be tested as a folder at all.

**Cause.** A folder stood for the `.tests` files directly in it, each with the one rule file of its name.

**Fix.** It stands for all rule and test files below it. A file with no tests is compiled, and its lines count as not reached. If any
file does not compile alone, all are one scope. Always making them one would refuse `examples`, whose files declare the same
events in different ways.

**Test.** `FolderOfTestsTest`, whose three cases failed without the fix.

**Left.** Files that each compile alone are not checked against each other. Name them all to make them one scope.
