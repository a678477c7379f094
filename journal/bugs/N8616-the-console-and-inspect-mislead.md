# N8616: the console and `inspect` misled about endings and long lists

State: fixed

**Found by** two testers, which are models, in Chromium and on the command line.

| What was wrong | Fix |
|---|---|
| One of the last 50 of 200 open violations stayed after it had ended | The list of verdicts that passed a storm drops endings too |
| Ended violations looked open among all verdicts | They are marked. The page asks which of its rows are open, which is exact however many endings there are |
| A violation's page showed one ending, and another after a reload | It shows every acknowledgement and the first resolution, and goes on searching |
| Its command lacked `--cluster` | It has the page's address |
| An acknowledgement had its violation's time, no line breaks, no link, and "No step is on record" | Each is mended |
| Instances of the first page were stated as of the last page's time | The list keeps the first time, and counts all ages from it |
| An error of "Show more" was out of sight, a filter lost the focus, and going back lost later pages | Each is mended |
| 320 px scrolled sideways, and a warning had a contrast of 4.2:1 | The menu wraps, and the colour is darker |
| A suspended rule had "0 matches" | It has none to show |
| A look-up by one key seemed to warn of a gap | It says that only all keys together can tell |
| A key typed as it is shown, `order o1`, matched nothing | It matches that key |
| `inspect` listed an old text's instance, and one that an overflow had stopped, like any other | Both are marked |
| `inspect RULE KEY --all` was refused | It gives up to 1,000 |
| The manual's request for the rest of a group gave no endings | It names `endings=true` |

**Test.** `ConsoleListsTest`, whose seven cases failed before. The colour and the look-up's wording have none.

**Cost.** A list of verdicts makes one more request in each poll.
