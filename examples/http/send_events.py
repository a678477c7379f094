#!/usr/bin/env python3
"""Sends events to Slicewatch over HTTP, exactly once each.

Usage: send_events.py HOST:PORT[,HOST:PORT...]
"""
import http.client
import itertools
import json
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid


class Source:
    """Numbers its events, so that a request can be repeated on any node."""

    def __init__(self, name, cluster):
        self.identity = {"source": name, "incarnation": uuid.uuid4().hex}
        self.sequence = 0
        self.nodes = itertools.cycle(cluster.split(","))
        self.node = next(self.nodes)

    def send(self, *events):
        """Returns once the events are on two disks."""
        query = urllib.parse.urlencode({**self.identity, "sequence": self.sequence})
        body = "\n".join(map(json.dumps, events)).encode()
        while True:
            try:
                url = f"http://{self.node}/v1/events?{query}"
                with urllib.request.urlopen(url, body, timeout=10) as response:
                    answer = json.load(response)
                self.sequence = answer["next_sequence"]
                return answer
            except urllib.error.HTTPError as refusal:
                if refusal.code not in (429, 503):
                    raise ValueError(json.load(refusal)["error"]) from None
                time.sleep(int(refusal.headers["Retry-After"]))
            except (OSError, http.client.HTTPException):
                time.sleep(0.1)
            self.node = next(self.nodes)


if __name__ == "__main__":
    checkout = Source("checkout", sys.argv[1])
    hold = "hold-" + uuid.uuid4().hex[:8]
    checkout.send({"event": "hold", "account": "alice", "hold": hold, "amount": 1200})
    checkout.send({"event": "capture", "hold": hold, "amount": 1500})
    print(f"Captured more than was held by {hold}")
