# N2308: an agent that ran as root followed users' symbolic links

State: fixed

**Found by** a model testing the emitters on real processes, with `finds/emitters/all_users_agent_follows_links.py`.

**How it showed.** Under `--all-users`, one user made `watched` in its own spool a link to another user's log, and the agent emptied that log.

**Cause.** Every file was opened by its path. Reading the code found worse: the adopter of Java spools took a link with a dead process's name for its folder, and deleted every file behind it.
The agent's own lock and the drafts of its clock files could be planted too, and a pipe blocked a thread for ever.

**Fix.** `UntrustedFolder` is now the one way into another process's folder, for the agent and the adopter. It opens the folder, checks that this is the folder that has the name, and reaches each file from that descriptor without following a link.
It takes only plain files of the folder's owner. Marks and drafts are made with `CREATE_NEW`, and a draft's name is drawn each time.

| Weighed | Why not |
|---|---|
| `NOFOLLOW_LINKS` on each path | It guards only the last name, and the user can swap the folder |
| One descriptor held for each source | The adopter and the agent would each need a life cycle for it. Three more system calls for each file are cheaper |

**Test.** `LinksTest`, and `SpoolFilesTest.anAdopterFollowsNoLink`.

**Cost.** Those system calls, a few dozen times a second for each source.

**Two races were left by that fix,** since Java can neither connect to a socket from a descriptor nor ask an open file for its owner.

| Race | Fix | Test in `LinksTest` |
|---|---|---|
| The socket is swapped for a link after its check | `PinnedFile` holds it with `O_PATH`. The check and the connection both go through `/proc/self/fd` | `aSocketThatWasCheckedCannotBeSwappedForALink` |
| A file is swapped for a hard link to another user's | The kernel forbids that link with `fs.protected_hardlinks=1`, and `--all-users` refuses to start without. The adopter must run on Java 17, so it cannot pin files | `usersShareNoFolderWhileTheyCanLinkToEachOthersFiles` |

Pinning also fixed N2323 (`finds/emitters/longest_spool_path_never_closes.py`): the JDK refused a socket's path of 107 bytes, which passed for a live emitter. See `anEndIsSeenHoweverLongTheSocketsPathIs`.

**The first fix caused N3304** (`finds/relays/all_users_agent_and_its_folder.py`). It refused a folder that another user owned, so the agent did not start if an application had been first.
`SharedFolder` now takes the folder over, and does so at every scan, which also reopens one that was deleted. See `aFolderThatAnEmitterMadeIsTakenOverButNotThroughALink`. The chart's agent needs `CAP_CHOWN` for that.
