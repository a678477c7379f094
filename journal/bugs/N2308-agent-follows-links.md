# N2308: an agent that ran as root followed users' symbolic links

State: fixed

**Found by** a model testing the emitters on real processes, with `finds/emitters/all_users_agent_follows_links.py`.

**How it showed.** Under `--all-users`, one user made `watched` in its own spool a link to another user's log, and the agent emptied that log.

**Cause.** Every file was opened by its path. Reading the code found worse: the adopter of Java spools took a link with a dead process's name for its folder, and deleted every file behind it.
The agent's own lock and the drafts of its clock files could be planted too, and a pipe blocked a thread for ever.

**Fix.** `UntrustedFolder` is now the one way into another process's folder, for the agent and the adopter. It opens the folder, checks that this is the folder that has the name, and reaches each file from that descriptor without following a link.
It takes only plain files of the folder's owner. Marks and drafts are made with `CREATE_NEW`, and a draft's name is drawn each time. `--all-users` refuses a spool folder that another user owns.

| Weighed | Why not |
|---|---|
| `NOFOLLOW_LINKS` on each path | It guards only the last name, and the user can swap the folder |
| One descriptor held for each source | The adopter and the agent would each need a life cycle for it. Three more system calls for each file are cheaper |

**Test.** `LinksTest`, and `SpoolFilesTest.anAdopterFollowsNoLink`.

**Cost.** Those system calls, a few dozen times a second for each source.

**Limits.** Java can neither connect to a socket from a folder's descriptor nor ask an open file for its owner, so those two checks go by path, just before the use. A user who wins that race can have the agent connect to another socket, to which it writes nothing.
A hard link needs `fs.protected_hardlinks=0` as well.
