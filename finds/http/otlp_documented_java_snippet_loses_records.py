#!/usr/bin/env python3
"""Promised: a numbered sender's records count once; a 200 means accepted; a page's recipe works
as typed.

The Java lines of docs/otlp.md, taken from the page, run with the real SDK (from the Maven cache,
where a build leaves it). Eight threads log 1,600 records a second for a minute. The SDK drops
nothing, sends one request at a time, and gets only 200s. So every record must count, and there
must be no gap. With `control` the threads take a lock to log.
"""

import os
import re
import subprocess
import time
from pathlib import Path

from rig import ARGS, Cluster, finish, need, show

APP = """
import static io.opentelemetry.api.common.AttributeKey.*;
import static java.util.concurrent.TimeUnit.*;
import io.opentelemetry.api.logs.*;
import io.opentelemetry.context.*;
import io.opentelemetry.exporter.otlp.http.logs.*;
import io.opentelemetry.sdk.common.*;
import io.opentelemetry.sdk.logs.*;
import io.opentelemetry.sdk.logs.export.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

public class App {
  public static void main(String[] args) throws Exception {
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    SNIPPET
    Thread.sleep(3000);
    timer.close();
    try (ExecutorService pool = Executors.newFixedThreadPool(8)) {
      for (int n = 0; n < 96_000; n++) {
        String order = "o" + n;
        pool.execute(() -> {
          synchronized (args.length > 0 ? App.class : order) {
            logger.logRecordBuilder().setEventName("charge").setAttribute("order", order).emit();
          }
        });
        if (n % 80 == 79) {
          Thread.sleep(50);
        }
      }
    }
    logger.logRecordBuilder().setEventName("slicewatch.close").emit();
    logs.shutdown().join(60, SECONDS);
  }
}
"""
snippet = next(
    code
    for code in re.findall(r"```java\n(.*?)```", Path("docs/otlp.md").read_text(), re.S)
    if "sequence" in code
)
cache = Path.home() / ".m2/repository/io/opentelemetry"
version = max(path.parent.name for path in cache.glob("opentelemetry-exporter-sender-jdk/*/*.jar"))
with Cluster(
    "event charge(order: key)\nrule once per order { expect charge at most once in any 1h }"
) as cluster:
    cluster.otlp("--types", "charge", "--max-delay", "5s", "--numbered")
    (cluster.folder / "App.java").write_text(APP.replace("SNIPPET", snippet))
    jars = ":".join(map(str, cache.glob(f"*/{version}/*.jar")))
    java = Path(os.environ["JAVA_HOME"], "bin/java")
    app = cluster.spawn(
        java, "-cp", jars, cluster.folder / "App.java", *ARGS, stderr=subprocess.PIPE
    )
    complaints = app.communicate()[1]
    need(app.returncode == 0 and not complaints, f"the SDK had trouble of its own: {complaints}")
    time.sleep(12)
    verdicts, counted = cluster.verdicts(), cluster.status()["rules"][0]["instances"]
show(verdicts, 3)
need(96_000 - counted < 500, "so many are missing that the SDK's queue must have overflowed")
finish(
    verdicts or counted != 96_000,
    f"{96_000 - counted} of 96,000 records got a 200 and were discarded, which made "
    f"{len(verdicts)} gaps",
)
