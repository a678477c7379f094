"""Three nodes, agents and applications as real processes. Run a script from the product's root."""

import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

ROOT = Path.cwd()
PORT = int(os.environ.get("PORT", "27400"))
CONTROL = "control" in sys.argv[1:]
CASE = next((word for word in sys.argv[1:] if word != "control"), "")
JDK = os.environ["JAVA_HOME"] + "/bin/" if "JAVA_HOME" in os.environ else ""

# Applications that emit each line "TYPE ORDER" of their input, and then print their stats.
# The arguments are "direct" or "agent", and the types.
PYTHON = """
import os, sys
from slicewatch import Emitter
cluster = os.environ["SLICEWATCH_CLUSTER"] if sys.argv[1] == "direct" else None
emitter = Emitter("shop", sys.argv[2:], cluster=cluster)
print("started", emitter.wait_until_watched(8))
for line in sys.stdin:
    print(emitter.emit(line.split()[0], {"order": line.split()[1]}), emitter.stats())
print("closed", emitter.close())
"""
NODE = """
const { Emitter } = require(process.env.CLIENT_JS);
const cluster = process.argv[1] === 'direct' ? process.env.SLICEWATCH_CLUSTER : undefined;
const emitter = new Emitter('shop', { events: process.argv.slice(2), cluster });
emitter.waitUntilWatched(8000).then((watched) => console.log('started', watched));
require('readline').createInterface({ input: process.stdin }).on('line', (line) => {
  const [type, order] = line.split(' ');
  console.log(emitter.emit(type, { order }), JSON.stringify(emitter.stats()));
}).on('close', () => console.log('closed', emitter.close()));
"""


def eventually(question, seconds=60):
    """Gives the first true answer, or the last."""
    deadline = time.monotonic() + seconds
    while not (answer := question()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return answer


class Rig:
    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="sw"))
        self.shm = Path(tempfile.mkdtemp(prefix="sw", dir="/dev/shm"))
        self.spools = self.shm / "s"
        self.processes = []
        self.nodes = {}
        self.prefix = []
        self.secrets = None
        self.has_table = False
        self.cluster = ",".join(f"127.0.0.1:{PORT + i}" for i in range(3))
        self.env = dict(
            os.environ,
            SLICEWATCH_SPOOL_DIR=str(self.spools),
            SLICEWATCH_CLUSTER=self.cluster,
            PYTHONPATH=str(ROOT / "clients/python"),
            CLIENT_JS=str(ROOT / "clients/node"),
            PYTHONDONTWRITEBYTECODE="1",
        )

    def secure(self):
        """Call it before `up`."""
        self.secrets = self.folder / "secrets"
        self.command("credentials", "create", self.secrets, "--host", "127.0.0.1")
        self.env["SLICEWATCH_CREDENTIALS"] = str(self.secrets / "admin.credentials")

    def up(self, rules, *options):
        if self.secrets:
            options = (*options, "--credentials", self.secrets / "node.credentials")
        for index in range(3):
            self.node(index, "--bootstrap", self.cluster, *options)
        if not eventually(lambda: all(self.is_ready(index) for index in range(3)), 120):
            raise RuntimeError("the cluster is not ready:\n" + self.nodes[0].output()[-2000:])
        self.apply(rules)

    def apply(self, rules, *options):
        (self.folder / "test.rules").write_text(rules)
        return self.command("rules", "apply", self.folder / "test.rules", *options)

    def node(self, index, *options, **variables):
        """The nodes have another spool folder than the applications, as on other hosts."""
        self.nodes[index] = self.start(
            "./slicewatch",
            "node",
            "--data",
            self.folder / f"node-{index}",
            "--port",
            PORT + index,
            "--memory",
            "800m",
            "--cores",
            "2",
            *options,
            group=6000 + index,
            SLICEWATCH_SPOOL_DIR=str(self.shm / "n"),
            **variables,
        )

    def is_ready(self, index):
        try:
            return self.call("/readyz", node=index)[0] == 200
        except OSError:
            return False

    def start(self, *words, group=None, user=None, **variables):
        with tempfile.NamedTemporaryFile(dir=self.folder, delete=False) as output:
            process = subprocess.Popen(
                [str(word) for word in (*self.prefix, *words)],
                env=dict(self.env, **variables),
                text=True,
                group=group,
                user=user,
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )
        process.output = lambda: Path(output.name).read_text(errors="replace")
        self.processes.append(process)
        return process

    def await_output(self, process, text, seconds=60):
        eventually(lambda: text in process.output() or process.poll() is not None, seconds)
        if text not in process.output():
            raise RuntimeError(f"no {text!r} in:\n{process.output()[-3000:]}")
        return process.output()

    @staticmethod
    def tell(process, line=""):
        process.stdin.write(line + "\n")
        process.stdin.flush()

    def command(self, *words):
        done = subprocess.run(
            ["./slicewatch", *map(str, words)],
            env=self.env,
            capture_output=True,
            text=True,
            timeout=90,
        )
        if done.returncode:
            raise RuntimeError(f"{words}: {done.stderr}")
        return done.stdout

    def agent(self, *options, **more):
        agent = self.start("./slicewatch", "agent", *options, **more)
        self.await_output(agent, "serving")
        return agent

    def java(self, code, *arguments, **more):
        """Starts the class App, with the emitter's two jars."""
        build = max((ROOT / ".build").glob("*/lib"), key=lambda lib: lib.stat().st_mtime)
        jars = [
            str(jar)
            for part in ("emitter", "wire")
            for jar in build.glob(f"slicewatch-{part}-*.jar")
        ]
        classes = self.folder / f"classes{abs(hash(code))}"
        if not classes.exists():
            classes.mkdir()
            (classes / "App.java").write_text(
                "import io.slicewatch.emitter.*; import java.time.*; import java.util.*;"
                "import java.util.concurrent.*;" + code
            )
            subprocess.run(
                [JDK + "javac", "-nowarn", "-cp", ":".join(jars), classes / "App.java"],
                check=True,
                stderr=subprocess.PIPE,
                text=True,
            )
        return self.start(
            JDK + "java",
            "-Xmx128m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            ":".join([*jars, str(classes)]),
            "App",
            *arguments,
            **more,
        )

    def python(self, code, *arguments, **more):
        return self.start(sys.executable, "-u", "-c", code, *arguments, **more)

    def app(self, language, *arguments, **more):
        words = ("node", "-e", NODE) if language == "node" else (sys.executable, "-uc", PYTHON)
        app = self.start(*words, *arguments, **more)
        self.await_output(app, "started")
        return app

    def cut(self, group):
        """Drops every packet that the processes of a Unix group send."""
        self.has_table = True
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input=f"""
            table inet sw{PORT} {{ chain out {{ type filter hook output priority 0; meta skgid {group} drop; }}; }}""",  # noqa: E501
        )

    def heal(self):
        if self.has_table:
            self.has_table = False
            subprocess.run(["nft", "delete", "table", "inet", f"sw{PORT}"], check=True)

    def call(self, path, body=None, node=0):
        scheme, headers, context = "http", {}, None
        if self.secrets:
            token = (self.secrets / "admin.credentials").read_text().split("token=")[1].split()[0]
            scheme, headers = "https", {"Authorization": "Bearer " + token}
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.load_verify_locations(self.secrets / "cluster.pem")
        request = urllib.request.Request(f"{scheme}://127.0.0.1:{PORT + node}{path}", body, headers)
        try:
            answer = urllib.request.urlopen(request, timeout=20, context=context)
        except urllib.error.HTTPError as refusal:
            answer = refusal
        with answer:
            return answer.status, answer.read().decode(), answer.headers

    def get(self, path, node=0):
        return json.loads(self.call(path, node=node)[1])

    def verdicts(self):
        return [json.loads(line) for line in self.command("alerts", "--json").split("\n") if line]

    def close(self):
        for process in self.processes:
            if process.returncode is None:
                try:
                    os.killpg(process.pid, signal.SIGKILL)
                except ProcessLookupError:
                    pass
                process.wait()
        self.heal()
        shutil.rmtree(self.folder, ignore_errors=True)
        shutil.rmtree(self.shm, ignore_errors=True)


def violations(verdicts):
    return [v for v in verdicts if v["verdict"] == "violation"]


def short(verdicts):
    """Such as ['violation o1', 'gap']."""

    def kind(v):
        return "suspect" if v.get("suspect") else v["verdict"].replace("inconclusive", "gap")

    return [" ".join([kind(v), *v["binding"].values()]) for v in verdicts]


def standing(verdicts):
    """The violations that have not been withdrawn."""
    withdrawn = {v.get("withdraws") for v in verdicts}
    return [v for v in violations(verdicts) if v["id"] not in withdrawn]


def run(test):
    """Calls test(rig), which returns whether all is right, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig = Rig()
    try:
        is_right, seen = test(rig)
        status, result = (0, f"PASS: {seen}") if is_right else (1, f"FAIL: {seen}")
    except Exception as error:
        traceback.print_exc()
        print(getattr(error, "stderr", "") or "")
        status, result = 2, f"COULD NOT RUN: {error!r}"[:300]
    finally:
        rig.close()
    print(result)
    sys.exit(status)
