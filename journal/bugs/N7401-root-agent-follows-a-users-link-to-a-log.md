# N7401: a root agent follows a user's link, and puts root's secrets in verdicts

State: fixed

**Found by** a tester, which is a model, on real processes of a32f0e7a.

**How it showed.** A service's user linked `mine.log` in its own folder to a file that only root may read, and that file's keys came in verdicts. A link to itself stopped all the host's files.

**Cause.** Logs were opened by their paths. [N2308](N2308-agent-follows-links.md) had mended only spools.

**Fix.** Links cannot be refused outright, since `/var/log/containers` is made of them. `LogLinks` resolves each name of a path itself, and takes a link's owner and target from one pinned
descriptor. A file is opened only through a pin that the kernel says is at that path with no links. If a user other than root or the agent's own made any link on the way, the file must be
that user's or readable by all. A loop is passed over and logged.

| For a refused file | Why not |
|---|---|
| Rules wait, as for one that may not be read | Any user could stop a host's rules for good |
| It is ignored | An honest link's events would be missing with no gap |

So each time it grows there is a gap. That gives its user no new power, since a broken line is one too.

**Test.** `LogRightsTest#aUsersLinkLeadsOnlyToWhatThatUserMayRead`, which needs root, and `LogFilesTest#neitherALoopOfLinksNorANameInAnotherEncodingStopsAnything`.

**Cost.** A few system calls for each link at each listing. A link to a file that its user may read only through a group is refused: give the link to root.

**Left.** Hard links are left to `fs.protected_hardlinks`.
