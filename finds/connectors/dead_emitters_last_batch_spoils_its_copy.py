#!/usr/bin/env python3
"""Promised: with no agent, another emitter on the host sends what a killed one had left.

A slow network holds one batch of an emitter, which emits 100 more events and is killed. The batch
arrives just after a neighbour has asked how far the dead one had got. The cases are `python` and
`node`. With `control` it arrives before the kill.
"""

import http.server
import json
import os
import signal
import threading
import time

from rig import CASE, CONTROL, PORT, eventually, run, short

RULES = """event tick(order: key) event audit(order: key)
rule total per order { var n: int = 0 state start { on tick set n = n + 1 on audit fail f"{n}" } }
"""


def test(rig):
    held = []

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
            if body and b'"@event"' in body and victim.poll() is None:
                held[:] = held or [body]
                time.sleep(60)
                return
            status, text, _ = rig.call(self.path, body)
            if body and held and json.loads(body[4:][:int.from_bytes(body[:4])])["from"] < 0:
                rig.call("/v1/relay", held.pop())
            self.send_response(status)
            self.send_header("Content-Length", len(text.encode()))
            self.end_headers()
            self.wfile.write(text.encode())

        do_POST = do_GET

        def log_message(self, *_):
            pass

    rig.up(RULES)
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 9), Proxy)
    proxy.handle_error = lambda *_: None
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    victim = rig.app(CASE, "direct", "tick", SLICEWATCH_CLUSTER=f"127.0.0.1:{PORT + 9}")
    other = rig.app(CASE, "direct", "audit", SLICEWATCH_CLUSTER=f"127.0.0.1:{PORT + 9}")
    rig.tell(victim, "tick o1")
    assert eventually(lambda: held, 10), "no batch came"
    rig.tell(victim, "\n".join(["tick o1"] * 100))
    assert eventually(lambda: victim.output().lower().count("\ntrue") == 101, 10)
    if CONTROL:
        rig.call("/v1/relay", held.pop())
    os.killpg(victim.pid, signal.SIGKILL)
    victim.wait()
    time.sleep(5)
    rig.tell(other, "audit o1")
    assert eventually(lambda: "o1" in str(short(rig.verdicts())), 50), "no total"
    got = [(short([v])[0], v["message"]) for v in rig.verdicts()]
    return got == [("violation o1", "101")], got


run(test)
