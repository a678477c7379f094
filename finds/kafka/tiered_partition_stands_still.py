#!/usr/bin/env python3
"""An idle partition delays rules only by --max-delay, and starting a command on it is no gap.

The topic has two replicas and tiered storage. Its only record is no longer on the brokers' own
disks. With `control`, it still is. The remote store is a folder.
"""

import os
import struct
import subprocess
import time

from lab import CONTROL, PORT, ending, eventually, main, need, short, text16

STORE = """
import java.io.*; import java.nio.file.*; import java.util.*;
import org.apache.kafka.server.log.remote.storage.*;
public class Store implements RemoteStorageManager {
  Path at(RemoteLogSegmentMetadata m, Object part) { return Path.of("FOLDER", m.remoteLogSegmentId().id() + "." + part); }
  InputStream open(Path file, int from, int until) throws RemoteStorageException {
    try { return new ByteArrayInputStream(Files.readAllBytes(file), from, until - from); } catch (IOException e) { throw new RemoteResourceNotFoundException(e); }
  }
  public Optional<RemoteLogSegmentMetadata.CustomMetadata> copyLogSegmentData(RemoteLogSegmentMetadata m, LogSegmentData d) throws RemoteStorageException {
    try {
      Files.copy(d.logSegment(), at(m, "log")); Files.copy(d.offsetIndex(), at(m, IndexType.OFFSET)); Files.copy(d.timeIndex(), at(m, IndexType.TIMESTAMP));
    } catch (IOException e) { throw new RemoteStorageException(e); }
    return Optional.empty();
  }
  public InputStream fetchLogSegment(RemoteLogSegmentMetadata m, int from) throws RemoteStorageException { return open(at(m, "log"), from, 1 << 30); }
  public InputStream fetchLogSegment(RemoteLogSegmentMetadata m, int from, int to) throws RemoteStorageException { return open(at(m, "log"), from, to + 1); }
  public InputStream fetchIndex(RemoteLogSegmentMetadata m, IndexType type) throws RemoteStorageException { return open(at(m, type), 0, 1 << 30); }
  public void deleteLogSegmentData(RemoteLogSegmentMetadata m) {}
  public void configure(Map<String, ?> settings) {}
  public void close() {}
}"""  # noqa: E501


def test(lab):
    os.mkdir(f"{lab.folder}/store")
    jars = os.environ.get("KAFKA_CLASSPATH") or open("feeds/target/broker.classpath").read().strip()
    subprocess.run(
        [
            "bash",
            "-c",
            '. cli/src/main/dist/bin/find-java.sh; "$JAVA_HOME/bin/javac" -proc:none -cp "$0" "$1"',
            jars,
            lab.file("store/Store.java", STORE.replace("FOLDER", f"{lab.folder}/store")),
        ],
        check=True,
    )
    os.environ["KAFKA_CLASSPATH"] = f"{jars}:{lab.folder}/store"
    kafka = lab.up(
        "event hold(h: key) event capture(h: key) rule settled per h { expect hold "
        "followed by capture within 1s }",
        {},
        broker="""
remote.log.storage.system.enable=true
remote.log.storage.manager.class.name=Store
remote.log.metadata.manager.listener.name=PLAINTEXT
rlmm.config.remote.log.metadata.topic.replication.factor=1
rlmm.config.remote.log.metadata.topic.min.isr=1
rlmm.config.remote.log.metadata.topic.num.partitions=1
remote.log.manager.task.interval.ms=500
log.retention.check.interval.ms=500
log.initial.task.delay.ms=500""",
    )
    second = lab.file(
        "second.properties",
        lab.read("broker.properties")
        + f"""
process.roles=broker
node.id=1
listeners=PLAINTEXT://127.0.0.1:{PORT + 22}
log.dirs={lab.folder}/second
""",
    )
    subprocess.run(
        [
            *lab.java,
            "kafka.tools.StorageTool",
            "format",
            "--cluster-id=MkU3OEVBNTcwNTJENDM2Qk",
            "-c",
            second,
        ],
        check=True,
        capture_output=True,
    )
    lab.start([*lab.java, "kafka.Kafka", second], "second.log")
    settings = [
        "remote.storage.enable",
        "true",
        "local.retention.ms",
        "86400000" if CONTROL else "1000",
    ]
    on_both = (
        struct.pack(">i", 1)
        + text16("pay")
        + struct.pack(">ihiiiiii", -1, -1, 1, 0, 2, 0, 1, 2)
        + b"".join(map(text16, settings))
        + struct.pack(">ib", 20000, 0)
    )
    need(eventually(lambda: kafka.ask(19, 2, on_both)[13:15] == b"\0\0"), "no topic")
    kafka.send("pay", {"event": "capture", "h": "old"})
    time.sleep(5)
    need(
        CONTROL or eventually(lambda: not os.path.exists(f"{lab.folder}/broker/pay-0/{0:020}.log")),
        "the record stayed on the broker",
    )
    relay = lab.command("kafka", "pay", "--max-delay=1s", "--fresh")
    began = time.time()
    lab.call("POST", "/v1/events?on_arrival=true", '{"event":"hold","h":"h1"}')
    eventually(lambda: "violation settled h1" in map(short, lab.verdicts()), 70)
    took, seen = time.time() - began, sorted(map(short, lab.verdicts()))
    return took < 20 and seen == [
        "violation settled h1"
    ], f"after {took:.0f} s the verdicts are {seen}; {ending(relay)}"


main(test)
