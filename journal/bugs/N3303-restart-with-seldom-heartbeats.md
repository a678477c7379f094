# N3303: a prompt restart loses records if heartbeats are over about 15 s apart

State: open

**Found by** a tester, which is a model, at commit f42c316b, with `finds/relays/restart_with_seldom_heartbeats.py`. This is its account. No fix has been merged.

`restart_with_seldom_heartbeats.py`. **Loss, as a gap. One restart.** With `--max-delay 2m` and a beat every 20 s, 106 of 874 were late.
**Cause.** Heartbeats are read from `latest`, and only the second sets `comingNs`. **Fix.** Read back, or count the first and wait for it.
