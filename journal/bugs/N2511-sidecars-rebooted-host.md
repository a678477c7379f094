# N2511: the reaper never retires a sidecar's sources after a short reboot of their host

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/operations/reaper_ignores_rebooted_pod.py`. This is its account. No fix has been merged.

- Script: `reaper_ignores_rebooted_pod.py`. **Needless suspects without end. One ordinary fault.**
- The pod keeps its UID and loses its spool. After 70 s and seven renewals the gap was open, and all 10 of the latest true violations were suspects.
- How often: 2 of 2. Control: the pod is evicted.
- Cause (read): `host.SourceHost` leaves the boot ID out of a pod's place, so `GoneHosts.examine` cannot check it. Fix: send and check both.
