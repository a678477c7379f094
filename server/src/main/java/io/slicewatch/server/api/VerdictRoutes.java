package io.slicewatch.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.Route;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Reads stored verdicts a page at a time, and waits at the end for new ones. */
final class VerdictRoutes {
  /** Each page is a round trip through several threads, so a storm needs large ones. */
  private static final int PAGE_BYTES = 4 << 20;

  /** A storm's verdicts are eight times as large in JSON. */
  private static final int JSON_PAGE_BYTES = 600 << 10;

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
    return List.of(Route.read("/v1/verdicts", this::page).reservingItself());
  }

  private Answer page(Call call) {
    long waitNs = MILLISECONDS.toNanos(call.number("wait_ms", 0, MAX_WAIT_MS));
    long startNs = System.nanoTime();
    long untilNs = startNs + waitNs;
    boolean fromEnd = "end".equals(call.parameter("from"));
    long from = fromEnd ? 0 : call.number("from", 0, Long.MAX_VALUE);
    boolean inOrder = call.parameter("ahead") == null;
    long ahead = call.number("ahead", 0, Long.MAX_VALUE);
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
    boolean compact = CompactPage.MEDIA_TYPE.equals(call.headers().get("Accept"));
    int pageBytes = compact ? PAGE_BYTES : JSON_PAGE_BYTES;
    VerdictMessage.Page page;
    do {
      long holdNs = Math.clamp(untilNs - System.nanoTime(), 0, MAX_HOLD_NS);
      Message read = new VerdictMessage.Read(from, pageBytes, holdNs, inOrder ? null : ahead);
      page = cluster.askPrimary(LogChain.VERDICTS, read, holdNs, VerdictMessage.Page.class);
      from = Math.max(from, page.next());
      ahead = Math.max(ahead, page.ahead());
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
    String rule = call.parameter("rule");
    CompactPage verdicts =
        new CompactPage(
            page.batches().stream()
                .filter(batch -> rule == null || rule.equals(VerdictBatch.ruleOf(batch)))
                .toList());
    Answer answer =
        compact
            ? Answer.ok(CompactPage.MEDIA_TYPE, verdicts.toBytes())
            : Answer.ok("application/x-ndjson", verdicts.toLines());
    return answer
        .with("Slicewatch-Next", from)
        .with("Slicewatch-Ahead", ahead)
        .with("Slicewatch-End", Math.max(end, page.end()))
        .with("Slicewatch-Cluster", HexFormat.of().toHexDigits(map.settings().clusterId()))
        .with("Slicewatch-Nodes", nodes);
  }
}
