"""Measures what one shape of rule costs through each way in, for bench/shapes."""

import collections
import contextlib
import dataclasses
import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time

import runs

ROOT = runs.PINNED.resolve().parent.parent
SLICEWATCH = os.environ.get("SLICEWATCH", ROOT / "slicewatch")
LOAD_SLICEWATCH = os.environ.get("LOAD_SLICEWATCH", SLICEWATCH)
PORT = int(os.environ.get("PORT", 7400))
MAX_DELAY_MS = 5000
MAX_DELAY = f"--max-delay={MAX_DELAY_MS}ms"

# Every story has ended by then, so the timers of any that was left open would fire.
END_OF_TIME = "2027-02-01T00:00:00Z"


@dataclasses.dataclass
class Workload:
    shape: str
    rate: int
    sources: int
    seed: int
    warmup: int
    seconds: int

    def command(self, **changes):
        options = dataclasses.asdict(self) | changes
        return [LOAD_SLICEWATCH, "bench", *(f"--{name}={each}" for name, each in options.items())]


@dataclasses.dataclass
class Cell:
    cpu_s_per_million: float | None
    remark: str = ""
    passed: bool = True


class Cluster(contextlib.ExitStack):
    """Pinned nodes, a folder, and programs on the cores that are left. All end with the `with`."""

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            self.folder = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
            self.nodes = stack.enter_context(runs.Run([], NO_LOAD="1"))
            while not self.nodes.cluster:
                if not self.nodes.is_running():
                    sys.exit(f"the nodes did not start: {self.nodes.other_lines[-3:]}")
                time.sleep(0.1)
            self.option = f"--cluster={self.nodes.cluster}"
            self.push(stack.pop_all())
        return self

    def call(self, *arguments):
        done = subprocess.run([SLICEWATCH, *arguments, self.option], capture_output=True, text=True)
        if done.returncode:
            sys.exit(done.stderr)
        return done.stdout

    def start(self, command, **more):
        pinned = ["taskset", "-c", self.nodes.spare_cores, *command]
        process = self.enter_context(subprocess.Popen(pinned, text=True, **more))
        self.callback(process.kill)
        return process

    def start_until_ready(self, command):
        with tempfile.NamedTemporaryFile("r+", dir=self.folder, delete=False) as log:
            process = self.start(command, stdout=log, stderr=log)
        while not re.search("(?m)^ready", text := pathlib.Path(log.name).read_text()):
            if process.poll() is not None:
                sys.exit(f"{text[-2000:]}\n{command[1]} did not start")
            time.sleep(0.1)
        return process

    def apply_rules(self, workload):
        """A relay needs the rules before the load would apply them. Returns their event types."""
        write = workload.command(rate=1, warmup=0, seconds=1, write=self.folder)
        subprocess.run(write, check=True, stdout=subprocess.DEVNULL)
        rules = self.folder / "bench.rules"
        self.call("rules", "apply", rules, "--fresh")
        return re.findall(r"(?m)^event (\w+)", rules.read_text())

    def play(self, workload, *options, relay=None):
        """Returns bench's result, with the cores that a relay used after the warm-up."""
        command = [*workload.command(), self.option, *options]
        load = self.start(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        result, others, readings = {}, [], []
        for line in load.stdout:
            if line.startswith("{"):
                result = json.loads(line)
            elif period := re.match(r" *(\d+) s .* p99 .*within \d+ ms *(.*)", line):
                others += filter(None, [period[2]])
                if relay and 0 <= int(period[1]) - workload.warmup <= workload.seconds:
                    readings.append((time.monotonic(), cpu_seconds(relay)))
            elif "servers use" not in line:
                others.append(line.strip())
        if not result.get("passed"):
            print(*list(dict.fromkeys(others))[-12:], sep="\n", file=sys.stderr)
        if not relay:
            return result
        if len(readings) < 2:
            return {}
        seconds, used = (last - first for first, last in zip(readings[0], readings[-1]))
        return result | {"relay_cores": used / seconds}


def cpu_seconds(process):
    fields = pathlib.Path(f"/proc/{process.pid}/stat").read_text().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def cell_of(result):
    if not result:
        return Cell(None, "no result", passed=False)
    passed = result["passed"] and result["alerts"] > 0
    if not result.get("checked_per_s"):
        return Cell(None, "too far behind to time", passed)
    offered = result["measured_events_per_s"]
    cores = result["server_cpu_s_per_million"] * offered / 1e6 + result.get("relay_cores", 0)
    # A cluster that fell behind did not pay for all that it was offered.
    behind = max(result["lag_ms_by_half"]) > 5000 + MAX_DELAY_MS * ("relay_cores" in result)
    events_per_s = result["checked_per_s"] if behind else offered
    remarks = [f"behind, at {events_per_s:,}/s"] * behind
    remarks += ["the load was slow"] * (offered < 0.9 * result["rate"])
    remarks += [f"{result['inconclusive']:,} inconclusive"] * (result["inconclusive"] > 0)
    return Cell(cores / events_per_s * 1e6, ", ".join(remarks), passed)


def identity(verdict):
    binding = verdict["binding"]
    if isinstance(binding, dict):
        binding = ",".join(f"{key}={value}" for key, value in sorted(binding.items()))
    seconds, _, fraction = verdict["time"].removesuffix("Z").partition(".")
    kind = verdict.get("verdict", "violation")
    return kind, verdict["rule"], binding, verdict.get("message"), seconds, fraction.rstrip("0")


def measure_command(arguments, events, expected):
    """Times a command that prints verdicts, which must be exactly those in some lines of JSON."""
    before = os.times()
    command = subprocess.run([SLICEWATCH, *arguments, "--json"], capture_output=True, text=True)
    after = os.times()
    wanted, got = (
        collections.Counter(identity(json.loads(line)) for line in text.splitlines())
        for text in (expected, command.stdout)
    )
    for fault, verdicts in ("false", got - wanted), ("missing", wanted - got):
        for verdict in list(verdicts)[:3]:
            print(f"{fault}:", *verdict, file=sys.stderr)
    if command.returncode != 1:
        print(command.stderr, file=sys.stderr)
    cpu_s = sum(after[2:4]) - sum(before[2:4])
    return Cell(cpu_s / events * 1e6, passed=command.returncode == 1 and got == wanted)


def emitters(workload):
    with Cluster() as cluster:
        return cell_of(cluster.play(workload))


def posts(workload):
    with Cluster() as cluster:
        return cell_of(cluster.play(workload, "--through=posts"))


def otlp(workload):
    port = PORT + 90
    with Cluster() as cluster:
        types = ",".join(cluster.apply_rules(workload))
        command = [SLICEWATCH, "otlp", cluster.option, "--numbered", MAX_DELAY]
        relay = cluster.start_until_ready([*command, f"--types={types}", f"--port={port}"])
        return cell_of(cluster.play(workload, f"--through=otlp=127.0.0.1:{port}", relay=relay))


def kafka(workload):
    jars = ROOT / "feeds/target/broker.classpath"
    if not jars.exists():
        sys.exit("Kafka needs: mvn -pl feeds -am process-test-classes")
    find_java = f'. "{ROOT}/cli/src/main/dist/bin/find-java.sh" && echo "$JAVA_HOME/bin/java"'
    java = subprocess.check_output(["bash", "-c", find_java], text=True).strip()
    broker = f"127.0.0.1:{PORT + 91}"
    with Cluster() as cluster:
        cluster.apply_rules(workload)
        pipe = cluster.folder / "pipe"
        os.mkfifo(pipe)
        program = [ROOT / "bench/PipeToKafka.java", pipe, cluster.folder / "kafka", f"{PORT + 91}"]
        cluster.start_until_ready([java, "-Xmx2g", "-cp", jars.read_text(), *program])
        command = [SLICEWATCH, "kafka", "events", cluster.option, "--fresh", MAX_DELAY]
        relay = cluster.start_until_ready([*command, f"--bootstrap-server={broker}"])
        cell = cell_of(cluster.play(workload, f"--through=pipe={pipe}", relay=relay))
        # Events that break the stated delay are refused as late, which is a gap.
        delay_ms = int((cluster.folder / "kafka/longest-delay-ms").read_text())
        if delay_ms > MAX_DELAY_MS:
            late = f"the producer took {delay_ms / 1000:.1f} s of {MAX_DELAY_MS // 1000} allowed"
            cell.remark = ", ".join(filter(None, [cell.remark, late]))
        return cell


def check(workload):
    with tempfile.TemporaryDirectory() as name:
        folder = pathlib.Path(name)
        events = json.loads(subprocess.check_output(workload.command(write=folder)))["events"]
        command = ["check", folder / "bench.rules", "--events", folder / "events.jsonl"]
        expected = (folder / "expected.jsonl").read_text()
        return measure_command([*command, f"--until={END_OF_TIME}"], events, expected)


def backtest(workload):
    """Backtests what emitters have sent. It must give the stored verdicts, which bench checked."""
    with Cluster() as cluster:
        cluster.call("retention", "--keep-events=1h")
        result = cluster.play(workload)
        if not result.get("passed"):
            return Cell(None, "the live run failed", passed=False)
        command = ["rules", "backtest", cluster.option, "--fresh", "--read-rate=100g"]
        return measure_command(command, result["accepted"], cluster.call("alerts", "--json"))


ALL = {way.__name__: way for way in (emitters, posts, kafka, otlp, check, backtest)}
