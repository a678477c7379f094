package io.slicewatch.server.api;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.engine.Verdict;
import io.slicewatch.server.http.HttpFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells which stored violations are open: not withdrawn, acknowledged or resolved. It follows the
 * verdict log, from the first time that a reader asks this node, and remembers what has ended.
 */
public final class OpenViolations {
  private static final int PAGE_BYTES = 1 << 20;
  private static final Duration PATIENCE = Duration.ofMillis(700);
  private static final long NEVER = Long.MIN_VALUE;

  /** While the table grows, it takes up to this much for each entry. */
  private static final int BYTES_AN_ENTRY = 96;

  private final VerdictLog log;
  private final long mostEntries;

  /**
   * By the hash of a violation's ID, or of a rule and a binding: the time before which they end.
   */
  private Map<Long, Long> endedBeforeNs = new HashMap<>();

  /** The other rules' violations need not be decoded. */
  private final Set<String> resolvedRules = new HashSet<>();

  private long cursor;

  /** Where the log started when it was first read. */
  private long firstCursor = -1;

  OpenViolations(VerdictLog log, long memoryBytes) {
    this.log = log;
    this.mostEntries = memoryBytes / BYTES_AN_ENTRY;
  }

  /** Reads to the log's end, or fails with a 503. The next call goes on from where this one got. */
  synchronized void catchUp() {
    long untilNanos = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      if (endedBeforeNs.size() > mostEntries) {
        forgetExpired();
      }
      Page page = log.read(Read.inOrder(cursor, PAGE_BYTES, 0));
      firstCursor = firstCursor < 0 ? page.from() : firstCursor;
      page.batches().forEach(this::note);
      cursor = Math.max(cursor, page.next());
      if (cursor >= page.end()) {
        return;
      } else if (System.nanoTime() - untilNanos > 0) {
        throw HttpFailure.unavailable(
            "this node is reading which violations have ended, and is at cursor %d of %d. Ask again"
                .formatted(cursor, page.end()));
      }
    }
  }

  private void forgetExpired() {
    if (log.read(Read.peek(0, 0)).from() <= firstCursor) {
      throw HttpFailure.badRequest(
          "over %d violations have ended, which is more than this node's --memory can tell from open ones. Keep fewer, with 'slicewatch retention'"
              .formatted(mostEntries));
    }
    endedBeforeNs = new HashMap<>();
    cursor = 0;
    firstCursor = -1;
  }

  private void note(byte[] bytes) {
    for (VerdictBatch batch = VerdictBatch.withEndings(bytes); batch.next(); ) {
      Verdict model = batch.model();
      if (model.withdraws() != null) {
        endedBeforeNs.put(model.withdraws().low(), Long.MAX_VALUE);
      } else if (model.acknowledgement() != null) {
        endedBeforeNs.put(model.acknowledgement().violation().low(), Long.MAX_VALUE);
      } else if (model.kind() == Verdict.Kind.RESOLUTION) {
        endedBeforeNs.merge(sliceOf(batch.verdict()), batch.timeNs(), Math::max);
        resolvedRules.add(model.rule().name());
      }
    }
  }

  /** Whether a batch's present verdict is an open violation, as of the last {@link #catchUp}. */
  synchronized boolean test(VerdictBatch batch) {
    Verdict model = batch.model();
    return model.isViolation()
        && !endedBeforeNs.containsKey(batch.idLow())
        && !(resolvedRules.contains(model.rule().name())
            && batch.timeNs() < endedBeforeNs.getOrDefault(sliceOf(batch.verdict()), NEVER));
  }

  /** A hash of a verdict's rule and binding. Destinations store it, so it must never change. */
  public static long sliceOf(Verdict verdict) {
    HashStream64 hash = Hashing.komihash5_0().hashStream().putString(verdict.rule().name());
    new TreeMap<>(verdict.binding()).forEach((name, key) -> hash.putString(name).putString(key));
    return hash.getAsLong();
  }
}
