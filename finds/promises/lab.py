"""Three nodes, a real broker, a stand-in schema registry and, if asked, Postgres and Debezium.

Run the scripts from the product's root. They use 40 ports from $PORT (default 21400).
The jars of Kafka and Debezium come from $KAFKA_CLASSPATH or feeds/target/broker.classpath.
"""

import base64
import contextlib
import glob
import http.client
import http.server
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

PORT = int(os.environ.get("PORT", 21400))
CONTROL = "control" in sys.argv[1:]
CASE = next((word for word in sys.argv[1:] if word != "control"), None)


class CannotRun(Exception):
    pass


def need(holds, otherwise):
    if not holds:
        raise CannotRun(otherwise)
    return holds


def eventually(question, seconds=60):
    """Gives the first true answer, or the last false one."""
    end = time.monotonic() + seconds
    while True:
        try:
            answer = question()
        except (OSError, http.client.HTTPException):
            answer = None
        if answer or time.monotonic() > end:
            return answer
        time.sleep(0.25)


def now_ms():
    return time.time_ns() // 1_000_000


def main(test):
    """Runs test(lab), which gives (whether all was right, what was seen)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    lab = Lab()
    try:
        right, seen = test(lab)
    except Exception as problem:
        traceback.print_exc()
        print("could not run:", str(problem)[-400:].replace("\n", " "))
        sys.exit(2)
    finally:
        lab.close()
    print("right:" if right else "BUG:", seen)
    sys.exit(0 if right else 1)


class Lab:
    """Owns a folder and every process that a script starts."""

    def __init__(self):
        self.folder = tempfile.mkdtemp(prefix="slicewatch-kafka-")
        self.processes, self.last_steps = [], []
        self.nodes = ",".join(f"127.0.0.1:{PORT + i}" for i in range(3))
        self.brokers = f"127.0.0.1:{PORT + 20}"

    def file(self, name, text):
        with open(f"{self.folder}/{name}", "w", encoding="utf-8") as out:
            out.write(text)
        return f"{self.folder}/{name}"

    def read(self, name):
        with open(f"{self.folder}/{name}", errors="replace") as file:
            return file.read()

    def start(self, words, log, **more):
        with open(f"{self.folder}/{log}", "a") as out:
            process = subprocess.Popen(
                words,
                stdout=out,
                stderr=out,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
                **more,
            )
        process.output = lambda: self.read(log)
        self.processes.append(process)
        return process

    def close(self):
        for step in self.last_steps:
            step()
        for process in self.processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        time.sleep(0.5)
        if os.environ.get("KEEP"):
            print("kept", self.folder)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)

    def up(self, rules, topics, options=(), broker=""):
        """Starts the broker and the cluster. Topics are {name: partitions}."""
        cluster = self.start(
            [
                "./slicewatch",
                "up",
                "--nodes=3",
                f"--data={self.folder}/data",
                f"--port={PORT}",
                "--memory=1g",
                *options,
            ],
            "up.log",
        )
        self.broker_alone(topics, broker)
        need(
            eventually(lambda: re.search("^ready", cluster.output(), re.M), 120),
            "the cluster did not start",
        )
        self.run("rules", "apply", self.file("test.rules", rules))
        return self.kafka

    def broker_alone(self, topics, broker=""):
        home = subprocess.check_output(
            ["bash", "-c", '. cli/src/main/dist/bin/find-java.sh; echo "$JAVA_HOME"'], text=True
        )
        jars = os.environ.get("KAFKA_CLASSPATH")
        if not jars:
            need(
                os.path.exists("feeds/target/broker.classpath"),
                "run: mvn -pl feeds -am -DskipTests package",
            )
            jars = open("feeds/target/broker.classpath").read().strip()
        self.java = [
            home.strip() + "/bin/java",
            "-Xmx512m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-cp",
            jars,
        ]
        self.settings = self.file(
            "broker.properties",
            f"""process.roles=broker,controller
node.id=0
controller.quorum.voters=0@127.0.0.1:{PORT + 21}
listeners=PLAINTEXT://{self.brokers},CONTROLLER://127.0.0.1:{PORT + 21}
controller.listener.names=CONTROLLER
log.dirs={self.folder}/broker
log.cleaner.dedupe.buffer.size=8388608
group.initial.rebalance.delay.ms=0
offsets.topic.num.partitions=1
offsets.topic.replication.factor=1
transaction.state.log.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
{broker}
""",
        )
        subprocess.run(
            [
                *self.java,
                "kafka.tools.StorageTool",
                "format",
                "--cluster-id=MkU3OEVBNTcwNTJENDM2Qk",
                "-c",
                self.settings,
            ],
            check=True,
            capture_output=True,
        )
        self.start_broker()
        self.kafka = Kafka()
        for name, partitions in topics.items():
            self.kafka.create(name, partitions)
        return self.kafka

    def start_broker(self):
        self.broker = self.start([*self.java, "kafka.Kafka", self.settings], "broker.log")

    def run(self, *words):
        done = subprocess.run(
            ["./slicewatch", *words, "--cluster", self.nodes],
            capture_output=True,
            text=True,
            timeout=120,
        )
        need(done.returncode == 0, done.stdout + done.stderr)
        return done.stdout

    def command(self, *words, wait=True):
        """Starts `kafka` or `kafka-alerts`, and waits until it is ready or has ended."""
        process = self.start(
            ["./slicewatch", *words, "--bootstrap-server", self.brokers, "--cluster", self.nodes],
            f"{words[0]}-{len(self.processes)}.log",
        )
        if wait:
            need(
                eventually(lambda: "ready:" in process.output() or process.poll() is not None, 90),
                "not ready: " + process.output(),
            )
        return process

    def call(self, method, path, body=None):
        """Goes from node to node until one answers with neither 429 nor 503."""
        for attempt in range(120):
            with (
                contextlib.suppress(OSError, http.client.HTTPException),
                contextlib.closing(
                    http.client.HTTPConnection("127.0.0.1", PORT + attempt % 3, timeout=10)
                ) as node,
            ):
                node.request(method, path, body)
                answer = node.getresponse()
                if answer.status not in (429, 503):
                    return answer.status, answer.read().decode(), answer.headers
            time.sleep(0.25)
        raise CannotRun("no node answers")

    def verdicts(self):
        found, cursor, end = [], 0, None
        for _ in range(1000):
            _, text, headers = self.call("GET", f"/v1/verdicts?from={cursor}")
            found += [json.loads(line) for line in text.split("\n") if line]
            cursor, end = int(headers["Slicewatch-Next"]), end or int(headers["Slicewatch-End"])
            if cursor >= end:
                break
        return found

    def refused(self):
        return sum(map(int, re.findall(r'"refused": ?(\d+)', self.call("GET", "/v1/sources")[1])))

    def settle(self, wanted, seconds=20, more=3):
        """Waits until these short forms are among the verdicts, and a little longer. Gives them
        all."""
        eventually(lambda: set(wanted) <= set(map(short, self.verdicts())), seconds)
        time.sleep(more)
        return sorted(map(short, self.verdicts()))

    def debezium(self, tables, more=""):
        """Starts Postgres, and Debezium with the settings of docs/debezium.md."""
        self.pg = need(sorted(glob.glob("/usr/lib/postgresql/*/bin")), "no PostgreSQL")[-1]
        data = tempfile.mkdtemp(prefix="slicewatch-pg-", dir="/dev/shm")
        shutil.chown(data, "postgres")
        subprocess.run(
            [f"{self.pg}/initdb", "-A", "trust", "-N", "-D", data],
            user="postgres",
            cwd="/",
            check=True,
            capture_output=True,
        )
        server = self.start(
            [
                f"{self.pg}/postgres",
                "-D",
                data,
                "-p",
                str(PORT + 25),
                "-h",
                "127.0.0.1",
                "-k",
                "",
                "-c",
                "wal_level=logical",
            ],
            "postgres.log",
            user="postgres",
            cwd="/",
        )
        self.last_steps.append(
            lambda: (
                server.send_signal(signal.SIGQUIT),
                server.wait(),
                shutil.rmtree(data, ignore_errors=True),
            )
        )
        need(eventually(lambda: "ready to accept" in server.output()), "Postgres did not start")
        self.sql(
            tables
            + (
                "; create table heartbeat (id int primary key, at timestamptz); insert into "
                "heartbeat values (1, now())"
            )
        )
        self.file(
            "worker.properties",
            f"""bootstrap.servers={self.brokers}
listeners=http://127.0.0.1:{PORT + 26}
offset.storage.file.filename={self.folder}/offsets
key.converter=org.apache.kafka.connect.json.JsonConverter
value.converter=org.apache.kafka.connect.json.JsonConverter
plugin.discovery=service_load
""",
        )
        self.file(
            "connector.properties",
            f"""name=shop
connector.class=io.debezium.connector.postgresql.PostgresConnector
plugin.name=pgoutput
database.hostname=127.0.0.1
database.port={PORT + 25}
database.user=postgres
database.dbname=postgres
"""
            + "".join(
                re.findall(r"```properties\n(.*?)```", open("docs/debezium.md").read(), re.S)[:1]
            )
            + more,
        )
        self.start_connector()
        need(
            eventually(lambda: self.kafka.read("shop.public.heartbeat"), 120),
            "Debezium sends no heartbeats",
        )

    def start_connector(self):
        self.connector = self.start(
            [
                *self.java,
                "org.apache.kafka.connect.cli.ConnectStandalone",
                f"{self.folder}/worker.properties",
                f"{self.folder}/connector.properties",
            ],
            "connector.log",
        )

    def sql(self, text):
        done = subprocess.run(
            [
                f"{self.pg}/psql",
                "-qAt",
                "-v",
                "ON_ERROR_STOP=1",
                "-h",
                "127.0.0.1",
                "-p",
                str(PORT + 25),
                "-U",
                "postgres",
            ],
            input=text,
            capture_output=True,
            text=True,
            timeout=60,
        )
        need(done.returncode == 0, done.stderr)
        return done.stdout.strip()


def kind(verdict):
    return (
        "violation"
        if verdict["verdict"] == "violation"
        else "withdrawal"
        if verdict.get("withdraws")
        else "suspect"
        if verdict.get("suspect")
        else "gap"
    )


def short(verdict):
    """Such as 'violation settled h1'."""
    return " ".join([kind(verdict), verdict["rule"], *verdict["binding"].values()])


def ending(process):
    """How a command is, and its last line."""
    lines = process.output().strip().split("\n")
    return (
        "the command runs"
        if process.poll() is None
        else f"the command exited with {process.returncode}"
    ) + f" ({lines[-1][-220:]})"


def uvarint(n):
    out = bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    return bytes(out) + bytes([n])


def zigzag(n):
    return uvarint(n << 1 if n >= 0 else ~(n << 1))


def raw(value):
    return (
        value
        if value is None or isinstance(value, bytes)
        else (value if isinstance(value, str) else json.dumps(value)).encode()
    )


def avro(*values):
    """Whole numbers, texts and bytes, one after another. Kafka's records spell them alike."""
    return b"".join(
        zigzag(-1)
        if v is None
        else zigzag(v)
        if isinstance(v, int)
        else zigzag(len(raw(v))) + raw(v)
        for v in values
    )


def proto(*fields):
    """A Protobuf message of (number, value) pairs."""
    return b"".join(
        uvarint(n << 3) + uvarint(v % 2**64)
        if isinstance(v, int)
        else uvarint(n << 3 | 2) + uvarint(len(raw(v))) + raw(v)
        for n, v in fields
    )


def framed(schema, body):
    """As Confluent's serializers write a value. A Protobuf body starts with a zero byte."""
    return b"\0" + struct.pack(">i", schema) + body


def avro_record(name, /, **fields):
    return {
        "type": "record",
        "name": name,
        "fields": [{"name": n, "type": t} for n, t in fields.items()],
    }


def proto_file(messages, imports=(), package="shop"):
    """A registry's answer for {message: {field: type}}. A type is a scalar's name, '.a.Message'
    or 'enum .an.Enum'."""

    def field(number, name, type_):
        scalar = {"double": 1, "int64": 3, "int32": 5, "bool": 8, "string": 9, "bytes": 12}.get(
            type_
        )
        named = [(5, 14 if type_.startswith("enum") else 11), (6, type_.split()[-1])]
        return proto((1, name), (3, number), (4, 1), *([(5, scalar)] if scalar else named))

    types = [
        (4, proto((1, name), *[(2, field(i + 1, *one)) for i, one in enumerate(fields.items())]))
        for name, fields in messages.items()
    ]
    file = proto(
        (1, "default"), (2, package), *[(3, name) for name in imports], *types, (12, "proto3")
    )
    return {"schemaType": "PROTOBUF", "schema": base64.b64encode(file).decode()}


class Registry:
    """A stand-in for Confluent's HTTP API. A hook may give (status, body), or True once it has
    answered by itself."""

    def __init__(self, schemas, hook=lambda request: None, port=PORT + 30, tls=None):
        self.schemas, self.hook, self.asked, self.port, self.tls = schemas, hook, [], port, tls
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{port}"
        self.start()

    def start(self):
        registry = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                registry.asked.append(self.path)
                number = re.search(r"/schemas/ids/(-?\d+)", self.path)
                found = number and registry.schemas.get(int(number[1]))
                found = found and (found if "schema" in found else {"schema": json.dumps(found)})
                answer = registry.hook(self) or (
                    (200, found)
                    if found
                    else (404, {"error_code": 40403, "message": "Schema not found"})
                )
                if answer is not True:
                    with contextlib.suppress(OSError):
                        self.send_response(answer[0])
                        self.send_header("Content-Length", str(len(raw(answer[1]))))
                        self.end_headers()
                        self.wfile.write(raw(answer[1]))

            def log_message(self, *_):
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", self.port), Handler)
        if self.tls:
            self.server.socket = self.tls.wrap_socket(self.server.socket, server_side=True)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def stop(self):
        self.server.shutdown()
        self.server.server_close()


CRC = list(range(256))
for _ in range(8):
    CRC = [c >> 1 ^ (0x82F63B78 if c & 1 else 0) for c in CRC]


def text16(text):
    return struct.pack(">h", len(text)) + text.encode()


class Kafka:
    """Just enough of Kafka's protocol to make, write and read topics."""

    def __init__(self):
        self.link, self.lock = None, threading.Lock()

    def ask(self, api, version, body):
        with self.lock:
            try:
                self.link = self.link or socket.create_connection(
                    ("127.0.0.1", PORT + 20), 30
                ).makefile("rwb")
                self.link.write(struct.pack(">ihhih", len(body) + 10, api, version, 1, 0) + body)
                self.link.flush()
                return self.link.read(struct.unpack(">i", self.link.read(4))[0])[4:]
            except (OSError, struct.error) as problem:
                self.link = None
                raise OSError(problem)

    def create(self, name, partitions, settings={}):
        body = (
            struct.pack(">i", 1)
            + text16(name)
            + struct.pack(">ihii", partitions, 1, 0, len(settings))
            + b"".join(text16(k) + text16(v) for k, v in settings.items())
            + struct.pack(">ib", 20000, 0)
        )
        need(
            eventually(
                lambda: (
                    struct.unpack_from(">h", self.ask(19, 2, body), 10 + len(name))[0] in (0, 36)
                ),
                120,
            ),
            "no topic " + name,
        )

    def grow(self, name, partitions):
        answer = self.ask(
            37,
            0,
            struct.pack(">i", 1) + text16(name) + struct.pack(">iiib", partitions, -1, 20000, 0),
        )
        need(struct.unpack_from(">h", answer, 10 + len(name))[0] == 0, "cannot add partitions")

    @staticmethod
    def batch(records, millis=None):
        """A record is a value, or (key, value), or (key, value, {header: value})."""
        parts = []
        for i, record in enumerate(records):
            key, value, headers = (
                (*record, {})[:3] if isinstance(record, tuple) else (None, record, {})
            )
            parts.append(
                avro(
                    b"\0"
                    + avro(
                        0,
                        i,
                        raw(key),
                        raw(value),
                        len(headers),
                        *[x for pair in headers.items() for x in pair],
                    )
                )
            )
        millis = millis or now_ms()
        body = struct.pack(
            ">hiqqqhii", 0, len(parts) - 1, millis, millis, -1, -1, -1, len(parts)
        ) + b"".join(parts)
        crc = 0xFFFFFFFF
        for byte in body:
            crc = CRC[(crc ^ byte) & 255] ^ crc >> 8
        return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, crc ^ 0xFFFFFFFF) + body

    def write(self, topic, batch, partition=0):
        body = (
            struct.pack(">hhii", -1, -1, 20000, 1)
            + text16(topic)
            + struct.pack(">iii", 1, partition, len(batch))
            + batch
        )
        need(
            eventually(
                lambda: struct.unpack_from(">h", self.ask(0, 3, body), 14 + len(topic))[0] == 0, 90
            ),
            "cannot write " + topic,
        )

    def send(self, topic, *records, partition=0):
        self.write(topic, self.batch(records), partition)

    def read(self, topic, partition=0):
        """Gives each record's (key, value)."""
        found, offset = [], 0
        while True:
            answer = self.ask(
                1,
                4,
                struct.pack(">iiiibi", -1, 0, 0, 1 << 24, 0, 1)
                + text16(topic)
                + struct.pack(">iiqi", 1, partition, offset, 1 << 24),
            )
            data, start, before = answer[44 + len(topic) :], 0, offset  # noqa: E203
            while start + 12 <= len(data) and start + 12 + struct.unpack_from(
                ">i", data, start + 8
            )[0] <= len(data):
                base, size = struct.unpack_from(">qi", data, start)
                count, at = struct.unpack_from(">i", data, start + 57)[0], start + 61

                def number():
                    nonlocal at
                    n = shift = 0
                    while True:
                        n, shift, at = n | (data[at] & 127) << shift, shift + 7, at + 1
                        if data[at - 1] < 128:
                            return n >> 1 ^ -(n & 1)

                for _ in range(count):
                    end = number() + at
                    pair = []
                    for _ in range(3):
                        number()
                    for _ in range(2):
                        length = number()
                        pair.append(None if length < 0 else data[at : at + length])  # noqa: E203
                        at += max(0, length)
                    found.append(tuple(pair))
                    at = end
                offset, start = base + count, start + 12 + size
            if offset == before:
                return found
