package io.slicewatch.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictCodec;
import io.slicewatch.engine.VerdictJson;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.Route;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Reads stored verdicts a page at a time, and waits at the end for new ones. */
final class VerdictRoutes {
  /** Each page is a round trip through several threads, so a storm needs large ones. */
  private static final int PAGE_BYTES = 2 << 20;

  private static final int JSON_BYTES_A_BYTE = 3;
  private static final long MAX_WAIT_MS = 30_000;
  private static final long MAX_HOLD_NS = 500_000_000;
  private static final int MAX_NODES_NAMED = 8;

  /**
   * A follower that keeps up gets at most one answer in this time, since each costs more than its
   * verdicts.
   */
  private static final long GATHER_NS = 40_000_000;

  private final ClusterAccess cluster;

  // Where and when a reader last caught up.
  private volatile long endSeen;
  private volatile long endSeenNs = System.nanoTime() - GATHER_NS;

  VerdictRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<Route> routes() {
    return List.of(Route.read("/v1/verdicts", this::page));
  }

  private Answer page(Call call) {
    long waitNs = MILLISECONDS.toNanos(call.number("wait_ms", 0, MAX_WAIT_MS));
    long startNs = System.nanoTime();
    long untilNs = startNs + waitNs;
    boolean fromEnd = "end".equals(call.parameter("from"));
    long from = fromEnd ? 0 : call.number("from", 0, Long.MAX_VALUE);
    long end = 0;
    if (fromEnd || waitNs == 0) {
      end =
          cluster
              .askPrimary(
                  LogChain.VERDICTS, new VerdictMessage.FindEnd(), 0, VerdictMessage.End.class)
              .end();
      from = fromEnd ? end : from;
    }
    if (waitNs > GATHER_NS && from >= endSeen) {
      LockSupport.parkNanos(endSeenNs + GATHER_NS - startNs);
    }
    VerdictMessage.Page page;
    do {
      long holdNs = Math.clamp(untilNs - System.nanoTime(), 0, MAX_HOLD_NS);
      Message read = new VerdictMessage.Read(from, PAGE_BYTES, holdNs);
      page = cluster.askPrimary(LogChain.VERDICTS, read, holdNs, VerdictMessage.Page.class);
      from = Math.max(from, page.next());
    } while (page.batches().isEmpty() && untilNs - System.nanoTime() > 0);

    if (!page.batches().isEmpty() && page.next() >= page.end()) {
      endSeen = page.next();
      endSeenNs = System.nanoTime();
    }
    ClusterMap map = cluster.map();
    String nodes =
        map.members().stream()
            .filter(Member::available)
            .limit(MAX_NODES_NAMED)
            .map(Member::endpoint)
            .collect(Collectors.joining(","));
    return Answer.ok("application/x-ndjson", toLines(page, call.parameter("rule")))
        .with("Slicewatch-Next", from)
        .with("Slicewatch-End", Math.max(end, page.end()))
        .with("Slicewatch-Cluster", HexFormat.of().toHexDigits(map.settings().clusterId()))
        .with("Slicewatch-Nodes", nodes);
  }

  /**
   * Writing JSON is most of the cost of a storm's delivery, so batches are written side by side.
   */
  private static byte[] toLines(VerdictMessage.Page page, @Nullable String rule) {
    List<byte[]> batches = page.batches();
    boolean large = batches.stream().mapToInt(batch -> batch.length).sum() > PAGE_BYTES / 4;
    List<byte[]> parts =
        (large ? batches.parallelStream() : batches.stream())
            .map(batch -> toLines(batch, rule))
            .toList();
    ByteBuffer lines = ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(lines::put);
    return lines.array();
  }

  private static byte[] toLines(byte[] bytes, @Nullable String rule) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream(JSON_BYTES_A_BYTE * bytes.length);
    try (JsonGenerator json =
        Answer.JSON.writer().withRootValueSeparator("").createGenerator(lines)) {
      for (VerdictBatch batch = new VerdictBatch(bytes); batch.next(); ) {
        Verdict verdict = VerdictCodec.decode(bytes, batch.offset(), batch.length());
        if (rule == null || rule.equals(verdict.rule().name())) {
          VerdictJson.write(json, verdict);
          json.writeRaw('\n');
        }
      }
    }
    return lines.toByteArray();
  }
}
