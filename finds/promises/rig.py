"""A secured local cluster, each node its own process, for the scripts in this folder."""

import contextlib
import datetime
import glob
import http.client
import http.server
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

PORT = int(os.environ.get("PORT", "7600"))
ARGS = sys.argv[1:]
CONTROL = "control" in ARGS
SERVICE = """
import io.slicewatch.emitter.*;
import java.util.*;
public class Service {
  public static void main(String[] args) throws Exception {
    Map<String, EventType> types = new HashMap<>();
    var builder = Emitter.builder("pay-1").cluster(args[0]);
    for (String name : Arrays.copyOfRange(args, 1, args.length)) {
      builder.declare(types.computeIfAbsent(name, n -> EventType.named(n).key("hold")));
    }
    Emitter emitter = builder.connect();
    System.out.println("started");
    for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
      var status = emitter.event(types.get(in.next())).set("hold", in.next()).emit();
      System.out.println(status + ", problem: " + emitter.stats().problem());
    }
  }
}"""


def case(*names):
    """The case that the command line names, or else the first."""
    return next((name for name in names if name in ARGS), names[0])


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def until(test, seconds, pause=0.25):
    """The first true result of test, or None once the time is up."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        found = test()
        if found:
            return found
        time.sleep(pause)
    return None


def need(found, what):
    if not found:
        raise RuntimeError(f"could not run: {what}")
    return found


def ns_of(text):
    whole, _, part = text.rstrip("Z").partition(".")
    seconds = datetime.datetime.fromisoformat(whole + "+00:00").timestamp()
    return int(seconds) * 10**9 + int(part.ljust(9, "0"))


def text_of(ns):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(ns // 10**9)) + f".{ns % 10**9:09d}Z"


class Cluster:
    def __init__(self, folder, options):
        self.folder = Path(folder)
        self.secrets = self.folder / "secrets"
        self.options = options
        self.nodes = {}
        self.others = []
        self.node_env = {}
        self.memory = "1g"
        self.env = dict(os.environ, SLICEWATCH_SPOOL_DIR=str(self.folder / "spools"))
        self.tls = None

    def start(self, count):
        self.tool("credentials", "create", self.secrets)
        self.tls = ssl.create_default_context(cafile=self.secrets / "cluster.pem")
        self.tls.check_hostname = False
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.start_node(0, "--init", *self.options)
        for node in range(1, count):
            self.join(node)
        self.settle()

    def start_node(self, node, *options):
        command = [
            "./slicewatch",
            "node",
            "--data",
            self.folder / f"node-{node}",
            "--port",
            PORT + node,
        ]
        command += ["--memory", self.memory, "--cores", "2", "--machine", f"machine-{node}"]
        command += ["--credentials", self.secrets / "node.credentials", *options]
        with open(self.folder / f"node-{node}.log", "a") as log:
            self.nodes[node] = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, env={**self.env, **self.node_env}
            )

    def join(self, node):
        self.start_node(node, "--join", self.addresses())

    def kill(self, node, how=signal.SIGKILL):
        process = self.nodes.pop(node)
        process.send_signal(how)
        process.wait(30)

    def live(self):
        return [node for node, process in sorted(self.nodes.items()) if process.poll() is None]

    def addresses(self):
        return ",".join(f"127.0.0.1:{PORT + node}" for node in self.live())

    def log(self, node):
        return (self.folder / f"node-{node}.log").read_text(errors="replace")

    def status(self):
        return self.ok("GET", "/v1/status")

    def is_settled(self):
        if not self.live() or any(
            self.call("GET", "/readyz", node=node)[0] != 200 for node in self.live()
        ):
            return False
        code, status = self.call("GET", "/v1/status")
        return code == 200 and not status.get("waits")

    def settle(self, seconds=90):
        need(until(self.is_settled, seconds, 0.5), "the cluster is not ready")

    def stop(self):
        for process in [*self.nodes.values(), *self.others]:
            process.kill()
            process.wait()

    def spawn(self, *command, **options):
        self.others.append(subprocess.Popen(list(map(str, command)), env=self.env, **options))
        return self.others[-1]

    def java_service(self, who, *types, program=SERVICE):
        """Starts a Java emitter of types that have the key `hold`. Gives a function that emits
        one."""
        lib = max(glob.glob(".build/*/lib"), key=os.path.getmtime)
        java = (
            os.path.join(os.environ["JAVA_HOME"], "bin", "java")
            if "JAVA_HOME" in os.environ
            else "java"
        )
        self.env["SLICEWATCH_CREDENTIALS"] = str(self.credentials(who))
        command = [
            java,
            "-cp",
            f"{lib}/*",
            self.file("Service.java", program),
            self.addresses(),
            *types,
        ]
        service = self.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        del self.env["SLICEWATCH_CREDENTIALS"]
        need(service.stdout.readline().strip() == "started", "the service did not start")

        def emit(event, hold):
            print(event, hold, file=service.stdin, flush=True)
            return service.stdout.readline().strip()

        return emit

    def tool(self, *args):
        done = subprocess.run(
            ["./slicewatch", *map(str, args)], capture_output=True, text=True, timeout=200
        )
        need(done.returncode == 0, f"{args}: {done.stderr}")

    def credentials(self, who):
        return self.secrets / f"{who}.credentials"

    def issue(self, who, role, *options):
        self.tool(
            "credentials",
            "issue",
            role,
            self.credentials(who),
            *options,
            "--key",
            self.credentials("node"),
        )

    def team(self, name, **quotas):
        self.ok("POST", "/v1/teams/set", {"name": name, "quotas": quotas})
        self.issue(name, "team", "--team", name, "--name", name)

    def cli(self, *args, who="admin", timeout=100):
        env = dict(
            self.env,
            SLICEWATCH_CLUSTER=self.addresses(),
            SLICEWATCH_CREDENTIALS=str(self.credentials(who)),
        )
        return subprocess.run(
            ["./slicewatch", *map(str, args)],
            capture_output=True,
            text=True,
            timeout=timeout,
            env=env,
        )

    def must(self, *args, **options):
        done = self.cli(*args, **options)
        need(
            done.returncode == 0,
            f"{args} exited with {done.returncode}: {done.stdout}{done.stderr}",
        )
        return done.stdout

    def file(self, name, text):
        (self.folder / name).write_text(text)
        return self.folder / name

    def try_apply(self, text, *options, who="admin", name="main.rules"):
        return self.cli("rules", "apply", self.file(name, text), *options, who=who)

    def apply(self, text, *options, who="admin", name="main.rules"):
        return self.must("rules", "apply", self.file(name, text), *options, who=who)

    def exchange(self, method, path, body=None, who="admin", node=None, timeout=40):
        """The status, the bytes and the headers of the answer. The status is 0 if there is none."""
        headers = {}
        if who:
            lines = self.credentials(who).read_text().splitlines()
            headers["Authorization"] = "Bearer " + next(
                line[6:] for line in lines if line.startswith("token=")
            )
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        node = (self.live() or [0])[0] if node is None else node
        link = http.client.HTTPSConnection(
            "127.0.0.1", PORT + node, context=self.tls, timeout=timeout
        )
        try:
            link.request(method, path, body, headers)
            answer = link.getresponse()
            return answer.status, answer.read(), answer.headers
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode(), {}
        finally:
            link.close()

    def call(self, *args, **options):
        status, data, _ = self.exchange(*args, **options)
        try:
            return status, json.loads(data)
        except ValueError:
            return status, data.decode(errors="replace")

    def ok(self, method, path, body=None, **options):
        for _ in range(60):
            status, answer = self.call(method, path, body, **options)
            if status not in (0, 429, 503):
                break
            time.sleep(0.3)
        need(status == 200, f"{method} {path} got {status}: {answer}")
        return answer

    def post(self, *events, query="on_arrival=true", who="emit", **options):
        return self.call(
            "POST",
            f"/v1/events?{query}",
            "\n".join(map(json.dumps, events)).encode(),
            who=who,
            **options,
        )

    def send(self, *events, **options):
        status, answer = self.post(*events, **options)
        need(status == 200, f"a post got {status}: {answer}")
        return answer

    def now_ns(self):
        return int(self.ok("GET", "/v1/time")["time_ns"])

    def verdicts(self, rule=None):
        found, cursor, end = [], 0, None
        for _ in range(2000):
            status, data, headers = self.exchange("GET", f"/v1/verdicts?from={cursor}")
            if status != 200:
                need(status in (0, 429, 503) and self.live(), f"verdicts: {status} {data}")
                time.sleep(0.05)
                continue
            found += map(json.loads, data.splitlines())
            cursor = int(headers["Slicewatch-Next"])
            end = int(headers["Slicewatch-End"]) if end is None else end
            if cursor >= end:
                return [verdict for verdict in found if rule in (None, verdict["rule"])]
        return need(None, "the verdicts could not be read")

    def violations(self, rule=None):
        """Those that are not withdrawn."""
        return standing(self.verdicts(rule))

    def backtest(self, *args, who="admin"):
        done = self.cli("rules", "backtest", "--json", *args, who=who)
        return done, standing([json.loads(line) for line in done.stdout.splitlines()])


def standing(verdicts):
    withdrawn = {verdict.get("withdraws") for verdict in verdicts}
    return [
        each for each in verdicts if each["verdict"] == "violation" and each["id"] not in withdrawn
    ]


class Webhook:
    """A receiver that keeps what it has accepted. Set `status` to 503 to have it fail."""

    def __init__(self, port=0):
        self.status = 204
        self.bodies = []
        self.calls = 0
        hook = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body, status = (
                    json.loads(self.rfile.read(int(self.headers["Content-Length"]))),
                    hook.status,
                )
                hook.calls += 1
                if status == 204:
                    hook.bodies.append(body)
                self.send_response(status)
                self.end_headers()

            def log_message(self, *_):
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        self.url = f"http://127.0.0.1:{self.server.server_port}/"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def verdicts(self):
        return [
            each
            for body in list(self.bodies)
            for group in body.get("groups", [])
            for each in group["verdicts"]
        ]


class Alertmanager:
    """A real one, which pages a webhook."""

    def __init__(self, c, group_interval="1s"):
        self.pager = Webhook()
        self.port = PORT + 93
        self.url = f"http://127.0.0.1:{self.port}"
        config = {
            "global": {"resolve_timeout": "40s"},
            "route": {
                "receiver": "pager",
                "group_by": ["alertname"],
                "group_wait": "1s",
                "group_interval": group_interval,
            },
            "receivers": [{"name": "pager", "webhook_configs": [{"url": self.pager.url}]}],
        }
        c.spawn(
            need(
                shutil.which("prometheus-alertmanager") or shutil.which("alertmanager"),
                "no Alertmanager is installed",
            ),
            f"--config.file={c.file('alertmanager.yml', json.dumps(config))}",
            f"--storage.path={c.folder / 'alertmanager'}",
            f"--web.listen-address=127.0.0.1:{self.port}",
            "--cluster.listen-address=",
            stderr=subprocess.DEVNULL,
        )

    def firing(self):
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=10)
        try:
            link.request("GET", "/api/v2/alerts")
            return json.load(link.getresponse())
        except ConnectionRefusedError:
            return []
        finally:
            link.close()


@contextlib.contextmanager
def cluster(*options, nodes=3, before=None):
    with tempfile.TemporaryDirectory() as folder:
        running = Cluster(folder, options)
        try:
            if before:
                before(running)
            running.start(nodes)
            yield running
        finally:
            running.stop()


def brief(verdict):
    marks = [word for word in ("suspect", "old_text", "withdraws") if verdict.get(word)]
    words = [verdict.get("message", ""), verdict.get("reason", "")[:120]]
    return " ".join(
        [verdict["verdict"], *marks, verdict["rule"], json.dumps(verdict["binding"]), *words]
    )


def run(main):
    """main returns whether all is right, and what was seen."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        right, seen = main()
    except Exception as error:
        traceback.print_exc()
        print("COULD NOT RUN:", " ".join(str(error).split())[:300])
        sys.exit(2)
    print(("PASS: " if right else "FAIL: ") + " ".join(seen.split()))
    sys.exit(0 if right else 1)
