#!/usr/bin/env python3
"""Promised: a post without a time is not blamed for a fault or a slow node.

A hold is posted to node 0. Its capture is sent 1 s later, 3 s before the deadline, to node 3.
That node has had no post so far, and holds no log. The client retries as posting.md says. The
right result is no verdict, or a suspect.

paused     Node 3 is paused for 9 s, with the post in its socket.
lost       The same, but node 3 is then killed. The client gives up on it after 9 s, and goes to
           node 0.
forgotten  Node 3 is cut off, takes the post, and is killed 0.1 s later and started again. The
           client goes on with it,
           since it is cut off too, until the cut heals after 25 s. (N684)
unreached  Only the client cannot reach node 3. It gives up after 5 s, and goes to node 0. (N414)
upload     The post's head and all of its event arrive at once. The line break at its end comes 5
           s later. With `control` there is no fault.
"""

import json
import socket
import threading
import time

from rig import CONTROL, Cluster, case, finish, say, show, violations, withdrawn

RULES = (
    "event hold(hold: key)\nevent capture(hold: key)\nrule captured per hold { expect hold "
    "followed by capture within 4s }"
)
CAPTURE, NUMBERS = (
    [{"event": "capture", "hold": "h1"}],
    dict(source="till", incarnation="1", sequence=0),
)
which = case("paused", "lost", "forgotten", "unreached", "upload")
with Cluster(RULES, nodes=4) as cluster:
    cluster.post(
        [{"event": event, "hold": "first"} for event in ("hold", "capture")], source="shop"
    )
    time.sleep(8)
    cluster.settle()
    cluster.post([{"event": "hold", "hold": "h1"}], source="shop")
    time.sleep(1)
    if CONTROL:
        answer = cluster.post(CAPTURE, 3, **NUMBERS)
    elif which in ("paused", "lost"):
        cluster.pause(3)
        threading.Timer(9, cluster.wake if which == "paused" else cluster.kill, [3]).start()
        answer = cluster.post(CAPTURE, 3, timeout=10, **NUMBERS)
    elif which == "forgotten":
        cluster.cut(3)
        threading.Timer(
            0.1, lambda: (cluster.kill(3), time.sleep(25), cluster.heal(), cluster.start(3))
        ).start()
        for _ in range(300):
            if (answer := cluster.post_once(CAPTURE, 3, **NUMBERS))[0] == 200:
                break
            time.sleep(0.3)
    elif which == "unreached":
        cluster.drop("meta skgid 0 tcp dport 7403 drop;")
        answer = cluster.post(CAPTURE, 3, timeout=5, **NUMBERS)
    else:
        body = json.dumps(CAPTURE[0]).encode()
        with socket.create_connection(("127.0.0.1", 7403)) as line:
            line.sendall(
                b"POST /v1/events HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                % (len(body) + 1, body)
            )
            time.sleep(5)
            line.sendall(b"\n")
            answer = line.recv(4096)[:15]
    say("the capture:", answer)
    time.sleep(20)
    verdicts = cluster.verdicts()
show(verdicts)
false = violations(verdicts)
finish(
    false,
    f"{len(false)} false violations, of which "
    f"{sum(v['id'] in withdrawn(verdicts) for v in false)} were withdrawn later",
)
