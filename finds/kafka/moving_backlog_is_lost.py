#!/usr/bin/env python3
"""A backlog from a stop shorter than the source wait, or from the cluster's outage, is judged in
full, and "as long as it moves on, that makes no gap". All settings of the cluster are the
defaults.

  stop    The command is stopped for 10 s, of the 30 s that the cluster waits.
  outage  Every node is killed for 10 s. The command runs throughout.
The backlog is 24 MB, and a proxy in front of the broker gives the command 0.5 MB a second, in
place of a large backlog. With `control`, nothing is stopped, and the same records come as
slowly.
"""

import contextlib
import json
import os
import signal
import socket
import threading
import time

from lab import CASE, CONTROL, PORT, ending, eventually, kind, main, need, now_ms

RULES = """
event tick(k: key) event audit(k: key)
rule total per k { var n: int = 0 state start { on tick set n = n + 1 on audit fail f"{n}" } }
"""
BATCHES, EACH, BYTES_A_SECOND = 100, 240, 500_000


def proxy():
    def pump(source, sink):
        with contextlib.suppress(OSError), source, sink:
            while data := source.recv(1 << 16):
                sink.sendall(data)
                time.sleep(len(data) / BYTES_A_SECOND)

    listener = socket.create_server(("127.0.0.1", PORT + 22))
    while True:
        client = listener.accept()[0]
        try:
            broker = socket.create_connection(("127.0.0.1", PORT + 20))
        except OSError:
            client.close()
            continue
        for ends in [(client, broker), (broker, client)]:
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=ends, daemon=True).start()


def test(lab):
    threading.Thread(target=proxy, daemon=True).start()
    kafka = lab.up(
        RULES, {"ticks": 1}, broker=f"advertised.listeners=PLAINTEXT://127.0.0.1:{PORT + 22}"
    )
    relay = lab.command("kafka", "ticks", "--max-delay=3s")
    kafka.send("ticks", {"event": "audit", "k": "before"})
    need(eventually(lab.verdicts), "nothing is judged: " + ending(relay))
    tick = {"event": "tick", "k": "k", "pad": "x" * 950}
    start = now_ms() + 3000
    batches = [kafka.batch([tick] * EACH, start + second * 1000) for second in range(BATCHES // 10)]
    time.sleep(max(0, start / 1000 - time.time()))
    if CASE == "outage" and not CONTROL:
        [os.kill(int(lab.read(f"data/node-{n}/pid")), signal.SIGKILL) for n in range(3)]
    elif not CONTROL:
        relay.terminate()
    for i in range(BATCHES):
        time.sleep(max(0, start / 1000 + i / 10 - time.time()))
        kafka.write("ticks", batches[i // 10])
        need(now_ms() < start + i // 10 * 1000 + 2900, "this producer broke --max-delay")
    if CASE == "outage" and not CONTROL:
        [
            lab.start(
                ["./slicewatch", "node", f"--data={lab.folder}/data/node-{n}"], f"node-{n}.log"
            )
            for n in range(3)
        ]
    elif not CONTROL:
        relay = lab.command("kafka", "ticks", "--max-delay=3s")
        print(f"the next command was ready {(now_ms() - start) / 1000:.0f} s after the stop")
        need(now_ms() < start + 26000, "the restart took too long")
    time.sleep(1)
    kafka.send("ticks", {"event": "audit", "k": "k"})
    audits = eventually(
        lambda: (
            [v for v in lab.verdicts() if v["binding"] == {"k": "k"} and v["message"].isdigit()]
            or "are late" in relay.output()
            and [v for v in lab.verdicts() if v.get("lost_events")]
            or time.sleep(1)
        ),
        120,
    )
    time.sleep(0 if audits and kind(audits[0]) == "violation" else 25)
    print(lab.run("sources"), *[json.dumps(v)[:420] for v in lab.verdicts()[-4:]], sep="\n")
    seen = [f"{kind(v)} {v.get('lost_events') or v['message'][:20]}" for v in lab.verdicts()[1:]]
    lost = max([v.get("lost_events", 0) for v in lab.verdicts()])
    return (
        seen == [f"violation {BATCHES * EACH}"],
        f"of {BATCHES * EACH} records, {lost} are reported lost so far; {len(seen)} "
        f"verdicts, the last {seen[-1:]}; {ending(relay)}",
    )


main(test)
