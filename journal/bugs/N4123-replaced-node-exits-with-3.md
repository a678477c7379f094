# N4123: a replaced node exits with 3 while its successor runs

State: open

**Found by** a tester, which is a model, with `finds/promises/small_wrongs.py replaced`. Its control passed.
It showed in 3 of 3 runs, at all seven starts. The old folder is started at another port. The node says why it stops, but exits with 3,
which the systemd unit restarts, where 2 is promised (P261). The cluster's totals stayed exact.

**Cause,** from reading the code. `PeerLinks.displaced` stops it before `ControlMessage.Replaced` can mark its folder.

**Proposed fix, not tried.** Have the peer say that the map lists another folder, and mark this one then.

**Test.** The script, which `finds/open.txt` lists.
