#!/usr/bin/env python3
"""Sends events to Slicewatch over HTTP, exactly once each.

Usage: send_events.py HOST:PORT[,HOST:PORT...]
"""
import http.client
import itertools
import json
import math
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid


class Source:
    """Numbers its events, so that a request can be repeated on any node."""

    def __init__(self, name, cluster):
        self.name = name
        self.nodes = itertools.cycle(cluster.split(","))
        self.node = next(self.nodes)
        self.incarnation = None
        self.sequence = 0

    def send(self, *events):
        """Returns once the events are on two disks. A ValueError says that some are a gap."""
        body = "\n".join(map(json.dumps, events)).encode()
        # Until an answer says which number is next, only a new incarnation is safe to go on with.
        incarnation, self.incarnation = self.incarnation, None
        if incarnation is None:
            incarnation, self.sequence = uuid.uuid4().hex, 0
        query = {"source": self.name, "incarnation": incarnation, "sequence": self.sequence}
        status, answer = self.post(urllib.parse.urlencode(query), body)
        # A 422 uses up its numbers. After a 400, other events under the same numbers would pass for
        # the mended ones, and end their gap.
        if status in (200, 422):
            self.incarnation, self.sequence = incarnation, answer["next_sequence"]
        if status != 200:
            raise ValueError(answer["error"])
        return answer

    def post(self, query, body):
        """Repeats a request, on one node after another, until its answer is final."""
        first_try, waited = time.monotonic(), ""
        while True:
            try:
                url = f"http://{self.node}/v1/events?{query}{waited}"
                with urllib.request.urlopen(url, body, timeout=10) as response:
                    return response.status, json.load(response)
            except urllib.error.HTTPError as refusal:
                if refusal.code != 429 and refusal.code < 500:
                    return refusal.code, json.load(refusal)
                time.sleep(max(0.1, int(refusal.headers.get("Retry-After", 1))))
            except (OSError, http.client.HTTPException):
                time.sleep(0.1)
            self.node = next(self.nodes)
            # Without this, the events would count as happening only now.
            waited = f"&waited_ms={math.ceil((time.monotonic() - first_try) * 1000)}"


if __name__ == "__main__":
    checkout = Source("checkout", sys.argv[1])
    hold = "hold-" + uuid.uuid4().hex[:8]
    checkout.send({"event": "hold", "account": "alice", "hold": hold, "amount": 1200})
    checkout.send({"event": "capture", "hold": hold, "amount": 1500})
    print(f"Captured more than was held by {hold}")
