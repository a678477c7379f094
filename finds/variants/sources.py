"""Bridges over HTTP with exact times, and ways to wait for verdicts."""

import json
import time

from rig import wait_for


def now(cluster):
    return int(cluster.must("GET", "/v1/time")["time_ns"])


class Bridge:
    def __init__(self, cluster, name, types):
        self.cluster, self.sent = cluster, 0
        self.query = f"source={name}&incarnation={time.time_ns()}&types={types}&error_ms=0"

    def send(self, events, then="close=true"):
        """Gives the status, which is 422 if some events were late."""
        path = f"/v1/events?{self.query}&sequence={self.sent}&{then}"
        self.sent += len(events)
        for _ in range(100):
            code, said = self.cluster.call("POST", path, "\n".join(map(json.dumps, events)))
            if code in (200, 422):
                return code
            time.sleep(0.3)
        raise RuntimeError(f"{code} {said}")

    def promise(self):
        """Gives a time that its next events may have. Rules wait for it from then on."""
        self.send([], f"promise={(time_ns := now(self.cluster) + 500_000_000)}")
        time.sleep(0.5)
        return time_ns + 1


def stored(cluster):
    found, path = [], "/v1/verdicts/search?limit=500"
    page = cluster.must("GET", path)
    while True:
        found += [each["verdict"] for each in page["found"]]
        if page.get("before") is None:
            return found
        page = cluster.must("GET", f"{path}&before={page['before']}")


def standing(cluster):
    verdicts = stored(cluster)
    gone = {verdict.get("withdraws") for verdict in verdicts}
    return [v for v in verdicts if v["verdict"] == "violation" and v["id"] not in gone]


def catch_up(cluster):
    """Waits until every rule has judged the present."""
    since = time.monotonic()

    def has_passed():
        waited_ms = (time.monotonic() - since) * 1000
        status = cluster.must("GET", "/v1/status")
        # A rule has no lag while its shards are too busy to answer.
        return all(rule.get("lag_ms", waited_ms) + 1000 < waited_ms for rule in status["rules"])

    wait_for(has_passed, 60, "the rules to catch up")
    time.sleep(1)
