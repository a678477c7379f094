# N3304: `agent --all-users` does not start if an application was first

State: open

**Found by** a tester, which is a model, at commit f42c316b, with `finds/relays/all_users_agent_and_its_folder.py`. This is its account. No fix has been merged.

`all_users_agent_and_its_folder.py first`. **False violation, with no gap. Plain use. New: 0.2.0 passes.**
An emitter makes the spool folder as its own user. The agent exits with 3 and says to run `chown`, and that source is never heard.
**Cause.** The check of the owner in `ClientAgent.openToAllUsers`. **Fix.** Take the folder over, without following links.
The case `deleted`: after a deletion, `createFolder` makes it with mode 0700, and other users' emitters drop everything until the agent restarts.
