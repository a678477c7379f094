"""Shared by the scripts here: a secured cluster of real processes, and its clients."""

import http.client
import json
import os
import pathlib
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback

NEW = pathlib.Path.cwd()
OLD = pathlib.Path(os.environ.get("RELEASED", "RELEASED-is-not-set"))
PORT = int(os.environ.get("PORT", "7400"))
CONTROL = "control" in sys.argv[1:]
CASE = next((word for word in sys.argv[1:] if word != "control"), "")
BEGAN = time.time()


def say(*words):
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def need(holds, what):
    if not holds:
        raise RuntimeError(what)
    return holds


def until(test, seconds, pause=0.3):
    end = time.time() + seconds
    while not (result := test()) and time.time() < end:
        time.sleep(pause)
    return result


class Lab:
    def __init__(self):
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="sw"))
        self.secrets = self.folder / "secrets"
        self.env = {
            **os.environ,
            "SLICEWATCH_SPOOL_DIR": str(self.folder / "spools"),
            "SLICEWATCH_CREDENTIALS": str(self.secrets / "admin.credentials"),
        }
        self.nodes, self.processes = {}, []
        subprocess.run(
            [NEW / "slicewatch", "credentials", "create", self.secrets],
            stdout=subprocess.DEVNULL,
            check=True,
        )
        self.tls = ssl.create_default_context(cafile=self.secrets / "cluster.pem")
        self.tls.check_hostname = False

    def token(self, name):
        return (self.secrets / f"{name}.credentials").read_text().split("token=")[1].split()[0]

    def address(self, *nodes):
        return ",".join(f"127.0.0.1:{PORT + node}" for node in nodes or list(self.nodes))

    def spawn(self, name, *words):
        with open(self.folder / f"{name}.log", "a") as log:
            process = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log, env=self.env)
        self.processes.append(process)
        return process

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def start(self, node, build, *options):
        self.nodes[node] = self.spawn(
            node,
            build / "slicewatch",
            "node",
            "--data",
            self.folder / str(node),
            "--port",
            PORT + node,
            "--machine",
            f"m{node}",
            "--memory",
            "1g",
            "--cores",
            1,
            "--credentials",
            self.secrets / "node.credentials",
            *options,
        )
        return self.nodes[node]

    def stop(self, *nodes, how=signal.SIGTERM):
        for node in nodes:
            self.nodes[node].send_signal(how)
        for node in nodes:
            self.nodes.pop(node).wait()

    def call(self, node, method, path, body=None, timeout=8, token="admin"):
        link = http.client.HTTPSConnection(
            "127.0.0.1", PORT + node, timeout=timeout, context=self.tls
        )
        try:
            link.request(
                method,
                path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": "Bearer " + self.token(token)},
            )
            answer = link.getresponse()
            return answer.status, answer.read().decode(), answer.headers
        except (OSError, http.client.HTTPException) as failure:
            return 0, str(failure), {}
        finally:
            link.close()

    def get(self, path, node=None):
        code, body, _ = self.call(min(self.nodes) if node is None else node, "GET", path)
        return json.loads(body) if code == 200 else {"waits": [{"reason": f"{code} {body}"}]}

    def cli(self, *words, build=NEW, seconds=60, quiet=False, at=()):
        line = list(map(str, [build / "slicewatch", *words, "--cluster", self.address(*at)]))
        try:
            done = subprocess.run(
                line, env=self.env, capture_output=True, text=True, timeout=seconds
            )
            result = done.returncode, (done.stdout + done.stderr).strip()
        except subprocess.TimeoutExpired:
            result = "still running", ""
        if not quiet:
            say("$", *words, "->", result[0], result[1][:2500])
        return result

    def must(self, *words, **how):
        code, text = self.cli(*words, quiet=True, **how)
        need(code == 0, f"{words} gave {code}: {text}")
        return text

    def status(self, node=None):
        return self.get("/v1/status", node)

    def member(self, node):
        return next(
            (
                each
                for each in self.status().get("nodes", [])
                if each["endpoint"] == self.address(node)
            ),
            {},
        )

    def calm(self, seconds=60):
        return until(
            lambda: all(not self.status()["waits"] and not time.sleep(0.5) for _ in range(3)),
            seconds,
        )

    def found(self, builds, *options):
        for node, build in enumerate(builds):
            self.start(
                node, build, *(["--join", self.address(0)] if node else ["--init", *options])
            )
            need(until(lambda: self.member(node), 40), "no join: " + self.log(node)[-400:])
        need(self.calm(), "the cluster did not start")

    def apply(self, rules, *options, **how):
        (self.folder / "a.rules").write_text(rules)
        return self.must("rules", "apply", self.folder / "a.rules", *options, **how)

    def verdicts(self, node):
        found, cursor = [], 0
        while True:
            code, body, headers = self.call(node, "GET", f"/v1/verdicts?from={cursor}")
            if code != 200:
                return []
            found += map(json.loads, body.splitlines())
            cursor = headers["Slicewatch-Next"]
            if int(cursor) >= int(headers["Slicewatch-End"]):
                return found


def run(test):
    """`test(lab)` returns a list of what was wrong."""
    lab = Lab()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong = test(lab)
        code, result = (1, "BUG: " + "\nBUG: ".join(wrong)) if wrong else (0, "PASS")
    except Exception as failure:
        traceback.print_exc()
        code, result = 2, f"COULD NOT RUN: {failure}"
    finally:
        for process in lab.processes:
            process.kill()
            process.wait()
        if os.environ.get("KEEP"):
            say("kept", lab.folder)
        else:
            shutil.rmtree(lab.folder, ignore_errors=True)
    print(result, flush=True)
    os._exit(code)
