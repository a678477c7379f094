#!/usr/bin/env python3
"""Promises about `up` without credentials, `send`, and a client written from docs/protocol.md."""

import json
import os
import socket
import struct
import subprocess
import time

import lab as labs
from lab import CRC, PORT, eventually, short, uvarint, zigzag
from probes import check, each, finish

RULES = 'event a(k: key, v: int) rule r per k { state start { on a fail f"{v}" } }'


def up(lab):
    lab.parent = lab.start(["./slicewatch", "up", f"--data={lab.folder}/data", f"--port={PORT}",
                            "--memory=1g"], f"up{len(lab.processes)}")
    labs.need(eventually(lambda: "\nready" in "\n" + lab.parent.output(), 120), "not ready")


def curl(path, *more, user="nobody"):
    return subprocess.run(["curl", "-so/dev/null", "-w%{http_code}", f"127.0.0.1:{PORT}{path}",
                           *more], capture_output=True, text=True, user=user, cwd="/").stdout


def users(lab):
    got = curl("/v1/events?on_arrival=true", "-d", '{"event":"a","k":"first","v":1}')
    check("P84 P136", "a post at once", got == "200", got)
    got = [curl(p) for p in ("/metrics", "/healthz", "/v1/verdicts", "/v1/rules", "/v1/backup",
                             "/v1/kept-events")] + [curl("/v1/destinations/add", "-d{}")]
    check("P84 P239 P499", "another user", got == ["200"] * 2 + ["403"] * 5, got)
    check("P152", "Host", curl("/v1/status", "-HHost: other.example", user=None) == "403")


def text(value):
    return uvarint(len(value)) + value.encode()


class Wire:
    def __init__(self, port):
        self.link = socket.create_connection(("127.0.0.1", port), 20).makefile("rwb")
        self.link.write(bytes.fromhex("8953570500000000"))

    def ask(self, payload, *answers, damage=0):
        crc = 0xFFFFFFFF
        for byte in payload:
            crc = CRC[(crc ^ byte) & 255] ^ crc >> 8
        self.link.write(struct.pack(">i", len(payload) + 4) + payload
                        + struct.pack(">I", crc ^ 0xFFFFFFFF ^ damage))
        self.link.flush()
        while answers and (head := self.link.read(4)):
            frame = self.link.read(struct.unpack(">i", head)[0])
            if any(frame.startswith(bytes(answer)) for answer in answers):
                return frame


def protocol(lab):
    def now():
        return int(json.loads(lab.call("GET", "/v1/time")[1])["time_ns"])

    hello = (b"\6" + bytes(8) + b"\0" + text("wire") + struct.pack(">q", 77) + text("host")
             + b"\1\1\1" + text("a") + b"\2" + text("k") + b"\0" + text("v") + b"\2\0\0"
             + uvarint(now()))
    wire = next(w for n in range(3) if (w := Wire(PORT + n)).ask(hello, [33], [39])[0] == 33)
    t = now()

    def data(first, *keys):
        return struct.pack(">bqiqiqb", 1, 0, 0, first, len(keys), t - 1, 2) + b"".join(
            b"\0" + uvarint(0 if i else t) + key + zigzag(first + i) for i, key in enumerate(keys))

    packed = b"\x42\xab"
    wire.ask(data(0, packed, packed), [35, 0, 2])
    wire.ask(data(9, packed))
    ack = wire.ask(data(1, packed, packed, b"\x82ab"), [35, 0, 4])
    check("P538 P540", "another form is refused", not ack or ack[3] == 1, ack)
    if not ack:
        wire = next(w for n in range(3) if (w := Wire(PORT + n)).ask(hello, [33], [39])[0] == 33)
        wire.ask(data(1, packed, packed), [35, 0, 3])
    wire.ask(b"\4" + bytes(8) + bytes([0, 4 if ack else 3, 0]), [38])
    check("P537", "a damaged frame", not Wire(PORT).ask(hello, [33], [39], damage=1))
    lab.settle(["violation r ab"])
    got = sorted(v["message"] for v in lab.verdicts() if short(v) == "violation r ab")
    check("P536 P538", "each once", got == ["0", "1", "2"], got)


def send(lab):
    line = '{"event":"a","time":"2027-01-04T10:00:00Z","source":"s","k":"sent","v":1}\n'
    got = [subprocess.run(["./slicewatch", "send", lab.file("trace", body), "--live", "--cluster",
                           lab.nodes, *more], capture_output=True).returncode
           for body, more in ((line + "{", []), (line, ["--shift-ns=0"]), (line, []))]
    check("P117", "statuses", got == [2, 3, 0]
          and lab.settle(["violation r sent"]).count("violation r sent") == 1, got)


def resume(lab):
    before = lab.verdicts()
    ids = [lab.read(f"data/node-{n}/pid").strip() for n in range(3)]
    lab.parent.terminate()
    lab.parent.wait()
    check("P136", "no node is left", not any(os.path.exists(f"/proc/{pid}") for pid in ids))
    start = time.time()
    done = subprocess.run(["./slicewatch", "alerts", "--cluster", lab.nodes], capture_output=True)
    check("P86 P137", "nobody answers", done.returncode == 3 and time.time() - start < 40)
    up(lab)
    check("P136", "resumed", lab.verdicts() == before)


running = labs.Lab()
try:
    up(running)
    running.run("rules", "apply", running.file("a.rules", RULES))
    each([users, protocol, send, resume], running)
finally:
    running.close()
finish()
