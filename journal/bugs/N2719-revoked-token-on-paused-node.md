# N2719: a node that was paused accepts events with a revoked token

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/teams/paused_node_obeys_revoked_token.py`. This is its account. No fix has been merged.

Security. One ordinary fault. `paused_node_obeys_revoked_token.py`: 2 of 2 runs, with three rounds each.

The post is sent after `revoke` has returned, and gets 200 when the node wakes. Its event is judged. In two earlier rounds `GET /v1/rules` got 200 too.

- **Cause:** `Revocations.catchUp` asks the controller only for orders, and otherwise trusts `hasHeard`, however old. **Fix:** answer 503, or ask, if the leader has not been heard for a second or two.
