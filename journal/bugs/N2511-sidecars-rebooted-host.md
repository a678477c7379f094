# N2511: the reaper never retires a sidecar's sources after a short reboot of their host

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/operations/reaper_ignores_rebooted_pod.py`. This is its account.

- Script: `reaper_ignores_rebooted_pod.py`. **Needless suspects without end. One ordinary fault.**
- The pod keeps its UID and loses its spool. After 70 s and seven renewals the gap was open, and all 10 of the latest true violations were suspects.
- How often: 2 of 2. Control: the pod is evicted.
- Cause (read): `host.SourceHost` leaves the boot ID out of a pod's place, so `GoneHosts.examine` cannot check it. Fix: send and check both.

**Fix.** A pod's host is now `CLUSTER/NODE/pod/UID/boot/ID`, and the reaper checks both. A sandbox has a boot ID of its own, so the reaper could have retired a live pod that was only cut off.
It therefore heeds another boot ID only if the pod has no `runtimeClassName`, and no container that is in its first run. Such a pod's sources are retired when it is deleted, as before.

**Test.** `KubernetesTest.aPodThatOutlivesARebootHasLostItsSpool`, against a real API server. The script and its control pass.

**Cost.** A reaper of 0.2.0 does not know the new form, and retires none of those sources until it is upgraded.
