package io.slicewatch.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.verdicts.Retention;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Reads stored verdicts a page at a time, and waits at the end for new ones. A reader that waits
 * holds no memory. One that reads has reserved it, or has been refused.
 */
final class VerdictRoutes {
  /** Each page is a round trip through several threads, so a storm needs large ones. */
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** A page is held as it came, as it is written, and as the answer. */
  private static final int COPIES = 3;

  /** How much smaller a storm's verdicts are in the log than each would be by itself. */
  private static final int USUAL_COMPRESSION = 4;

  private static final long MAX_WAIT_MS = 30_000;
  private static final long MAX_HOLD_NS = 500_000_000;

  /**
   * A follower that keeps up gets at most one answer in this time, since each costs more than its
   * verdicts.
   */
  private static final long GATHER_NS = 40_000_000;

  private final ClusterAccess cluster;
  private final VerdictLog log;
  private final OpenViolations open;

  // Where and when a reader last caught up.
  private volatile long endSeen;
  private volatile long endSeenNs = System.nanoTime() - GATHER_NS;

  VerdictRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
    this.log = VerdictLog.of(cluster);
    this.open = new OpenViolations(log, Runtime.getRuntime().maxMemory() / 8);
  }

  List<HttpRoute> routes() {
    return List.of(
        // A refusal names the other nodes too, since a reader may know only this one.
        HttpRoute.read("/v1/verdicts", call -> cluster.withNodes(page(call)))
            .reservingItself()
            .refusingWith(cluster::withNodes),
        HttpRoute.read("/v1/verdicts/search", call -> new VerdictSearch(log, open, call).run())
            .reservingItself(),
        HttpRoute.team("/v1/verdicts/acknowledge", new Acknowledger(cluster, log)::acknowledge));
  }

  private Answer page(Call call) {
    long waitNs = MILLISECONDS.toNanos(call.number("wait_ms", 0, MAX_WAIT_MS));
    long startNs = System.nanoTime();
    long untilNs = startNs + waitNs;
    boolean fromEnd = "end".equals(call.parameter("from"));
    if (CompactPage.OLD_MEDIA_TYPE.equals(call.headers().get("Accept"))) {
      throw HttpFailure.badRequest(
          "this command is of an older release than the cluster. Upgrade it, and go on with --from");
    }
    long from = fromEnd ? 0 : call.number("from", 0, Long.MAX_VALUE);
    // With `ahead`, other alerts pass a storm: to a slow reader, the latest came after 2.3 s
    // instead of 5.1. It is off because the reader must keep a second number, and sees them again
    // if it loses that. Use it in a follower that pages people. See journal/interrupting.md.
    boolean inOrder = call.parameter("ahead") == null;
    long ahead = call.number("ahead", 0, Long.MAX_VALUE);
    long end = fromEnd || waitNs == 0 ? log.end() : 0;
    from = fromEnd ? end : from;
    if (waitNs > GATHER_NS && from >= endSeen) {
      LockSupport.parkNanos(endSeenNs + GATHER_NS - startNs);
    }
    boolean compact = CompactPage.MEDIA_TYPE.equals(call.headers().get("Accept"));
    VerdictFilter filter = VerdictFilter.of(call);
    boolean onlyOpen = call.flag("open");
    boolean withEndings = call.flag("endings");
    if (onlyOpen && withEndings) {
      throw HttpFailure.badRequest("open violations have no endings, so give only one of the two");
    }
    String rule = filter.rule();
    boolean hasCursor = from > 0;
    from = hasCursor ? from : filter.firstCursor(log);
    long completeFrom = 0;
    boolean hasSkipped = false;
    Page page;
    do {
      call.unreserve();
      page = log.read(Read.peek(from, Math.clamp(untilNs - System.nanoTime(), 0, MAX_HOLD_NS)));
      if (from > page.end() && from > log.end()) {
        throw HttpFailure.badRequest(
            "from is past the end of the verdict log, so it is not one of this cluster's cursors");
      }
      if (page.next() < page.end()) {
        page = read(call, from, inOrder ? null : ahead, compact);
      }
      hasSkipped |=
          hasCursor
              ? page.completeFrom(rule) > Math.max(from, completeFrom)
              : lacksLostVerdicts(page, filter);
      completeFrom = Math.max(completeFrom, page.completeFrom(rule));
      from = Math.max(from, page.next());
      hasCursor = from > 0;
      ahead = Math.max(ahead, page.ahead());
      // A read may find no verdict before the end, as when it stops where a failover cut the log.
    } while (page.batches().isEmpty() && (from < page.end() || untilNs - System.nanoTime() > 0));

    if (!page.batches().isEmpty() && page.next() >= page.end()) {
      endSeen = page.next();
      endSeenNs = System.nanoTime();
    }
    if (onlyOpen && !page.batches().isEmpty()) {
      open.catchUp();
    }
    List<byte[]> batches =
        page.batches().stream()
            .filter(batch -> withEndings || !VerdictBatch.hasEndings(batch))
            .toList();
    CompactPage verdicts = new CompactPage(filter.applyTo(batches, onlyOpen ? open::test : null));
    Answer answer =
        compact
            ? Answer.ok(CompactPage.MEDIA_TYPE, verdicts.toBytes())
            : Answer.ok("application/x-ndjson", verdicts.toLines());
    return answer
        .with("Slicewatch-Next", from)
        .with("Slicewatch-Ahead", ahead)
        .with("Slicewatch-End", Math.max(end, page.end()))
        .with("Slicewatch-Complete", completeFrom)
        .with("Slicewatch-Skipped", hasSkipped);
  }

  /** Whether verdicts that were lost with their disks would still be in a list from the start. */
  private boolean lacksLostVerdicts(Page page, VerdictFilter filter) {
    if (page.lostEnd() <= page.expiredEnd()) {
      return false;
    }
    ClusterMap map = cluster.mapWithLogs();
    LogChain chain = map.log(LogChain.VERDICTS);
    long nowNs = Objects.requireNonNull(cluster.viewWithRules().services()).clock().nowNs();
    long oldestNs = Math.max(filter.sinceNs(), nowNs - Retention.of(map.settings()).ageNs());
    return chain.lostEnd() < page.lostEnd()
        || chain.segments().stream()
            .map(Segment::loss)
            .anyMatch(loss -> loss != null && loss.atNs() >= oldestNs);
  }

  /** Reads as much as fits in the memory that it reserves, and at least one batch. */
  private Page read(Call call, long from, @Nullable Long ahead, boolean compact) {
    long answerBytes = Math.min(call.maxReservableBytes() / 2 / COPIES, MAX_PAGE_BYTES);
    call.reserve(answerBytes * COPIES);
    if (compact) {
      return log.read(new Read(from, (int) answerBytes, 0, ahead));
    }
    long wholeBytes = answerBytes / CompactPage.JSON_BYTES_A_WHOLE_BYTE;
    for (long pageBytes = wholeBytes / USUAL_COMPRESSION; ; pageBytes /= USUAL_COMPRESSION) {
      Page page = log.read(new Read(from, (int) Math.max(1, pageBytes), 0, ahead));
      if (pageBytes <= 1
          || page.batches().stream().skip(1).mapToLong(VerdictBatch::wholeBytes).sum()
              <= wholeBytes) {
        return page;
      }
    }
  }
}
