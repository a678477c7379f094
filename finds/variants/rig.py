"""Node processes on loopback, and a webhook. Run as root, in a network namespace of its own."""

import http.client
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

PORT, GROUP = 17400, 5000
CONTROL = "control" in sys.argv[1:]
CASE = next((word for word in sys.argv[1:] if word != "control"), None)


def wait_for(condition, seconds, what):
    end = time.monotonic() + seconds
    while not (result := condition()):
        if time.monotonic() > end:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.2)
    return result


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


class Cluster:
    def __init__(self, nodes=3, options=()):
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="core-"))
        self.count, self.options = nodes, options
        self.machines = {}
        self.sizes = ["--memory", "1g", "--cores", "1"]
        self.nodes, self.others, self.prefixes = {}, [], {}
        self.addresses = ",".join(f"127.0.0.1:{PORT + n}" for n in range(nodes))
        subprocess.run(["./slicewatch", "--version"], check=True, stdout=subprocess.DEVNULL)
        builds = pathlib.Path(".build").glob("*/bin")
        self.launcher = max(builds, key=lambda path: path.stat().st_mtime).resolve() / "slicewatch"

    def found(self):
        for n in range(self.count):
            self.start(n, *(["--init", *self.options] if n == 0 else []))
        self.settle()

    def start(self, n, *options):
        command = [*self.prefixes.get(n, []), self.launcher, "node", "--port", str(PORT + n)]
        command += ["--data", self.folder / f"n{n}", "--machine", f"m{self.machines.get(n, n)}"]
        command += [*self.sizes, *(options or ["--join", self.addresses])]
        with open(self.folder / f"n{n}.log", "ab") as log:
            self.nodes[n] = subprocess.Popen(command, stdout=log, stderr=log, group=GROUP + n)

    def kill(self, *nodes):
        for n in nodes:
            self.nodes[n].kill()
        for n in nodes:
            self.nodes.pop(n).wait()

    def cut(self, side, rest):
        """Drops what these nodes send to those, and the reverse. Clients still reach them all."""
        pairs = [pair for a in side for b in rest for pair in ((a, b), (b, a))]
        rules = "".join(f"meta skgid {GROUP + a} tcp dport {PORT + b} drop\n" for a, b in pairs)
        nft(f"table ip rig {{\nchain cuts {{\ntype filter hook output priority 0\n{rules}}}\n}}\n")

    def heal(self):
        nft("table ip rig\ndelete table ip rig\n")

    def settle(self, seconds=100):
        def healthy():
            code, status = self.call("GET", "/v1/status")
            up = code == 200 and sum(node["up"] for node in status["nodes"]) == len(self.nodes)
            return up and status["ready"] and not status["waits"]

        for _ in range(4):
            wait_for(healthy, seconds, "a healthy cluster")
            time.sleep(0.4)

    def roles(self, node=None):
        """The leader, the verdict log's pair and each lane's pair, primaries first."""
        status = self.must("GET", "/v1/status", node=node)
        index = {n["id"]: int(n["endpoint"].split(":")[1]) - PORT for n in status["nodes"]}
        logs = (status["verdict_log"], *status["lanes"])
        verdicts, *lanes = ([index[n] for n in log["nodes"]] for log in logs)
        return index[status["leader"]], verdicts, lanes

    def call(self, method, path, body=None, node=None, headers=None, timeout=30):
        port = PORT + (min(self.nodes) if node is None else node)
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        try:
            data = json.dumps(body) if isinstance(body, dict) else body
            link.request(method, path, data, headers or {})
            answer = link.getresponse()
            code, text = answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            link.close()
        try:
            return code, json.loads(text)
        except ValueError:
            return code, text

    def must(self, method, path, body=None, **more):
        for _ in range(100):
            code, said = self.call(method, path, body, **more)
            if code not in (0, 429, 503):
                break
            time.sleep(0.3)
        if code != 200:
            raise RuntimeError(f"{path} got {code} {said}")
        return said

    def apply(self, text, node=None, **more):
        return self.must("PUT", "/v1/rules", {"files": {"main.rules": text}, **more}, node=node)

    def post(self, *events, query="on_arrival=true", node=None):
        body, key = "\n".join(map(json.dumps, events)), {"Idempotency-Key": uuid.uuid4().hex}
        return self.must("POST", f"/v1/events?{query}", body, headers=key, node=node)

    def command(self, *words, first=0):
        """Runs a command that knows every node."""
        order = sorted(range(self.count), key=lambda n: n != first)
        addresses = ",".join(f"127.0.0.1:{PORT + n}" for n in order)
        command = [self.launcher, *map(str, words), "--cluster", addresses]
        return subprocess.run(command, capture_output=True, text=True, timeout=100)

    def verdicts(self):
        result = self.command("alerts", "--json")
        result.check_returncode()
        return [json.loads(line) for line in result.stdout.splitlines()]

    def close(self):
        for process in (*self.nodes.values(), *self.others):
            process.kill()
            process.wait()
        self.heal()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)


def webhook(cluster, name):
    """Adds a destination, and returns the list to which its verdicts are added."""
    got = []

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            got.extend(verdict for group in body["groups"] for verdict in group["verdicts"])
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.server_port}/"
    cluster.command("destinations", "add", name, "--webhook", url).check_returncode()
    return got


def run(steps, prepare=lambda _: None, **settings):
    """`steps` gets a cluster, and returns whether all was right, and what was seen."""
    cluster = Cluster(**settings)
    try:
        prepare(cluster)
        cluster.found()
        right, seen = steps(cluster)
        print(f"{'RIGHT' if right else 'BUG'}: {seen}")
        status = 0 if right else 1
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT RUN: {error}")
        status = 2
    finally:
        cluster.close()
    sys.exit(status)
