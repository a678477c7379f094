package io.slicewatch.server.api;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.engine.StepOrder;
import io.slicewatch.engine.Verdict;
import io.slicewatch.server.http.HttpFailure;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells which stored violations are open: not withdrawn, acknowledged or resolved. It follows the
 * verdict log, from the first time that a reader asks this node, and remembers what has ended.
 *
 * <p>Healthy traffic may store any number of resolutions that end nothing. So one is remembered
 * only if its slice may have had a violation, as a filter of fixed size tells. The log is read
 * again when a rule first shows that it resolves, and when a violation is as old as a resolution
 * that was passed over. If memory still runs out, only the rule with the most endings has no
 * answer.
 */
public final class OpenViolations {
  private static final int PAGE_BYTES = 1 << 20;
  private static final Duration PATIENCE = Duration.ofMillis(700);

  /** Nobody gets an answer while the whole log is read again. */
  private static final Duration BETWEEN_FRESH_STARTS = Duration.ofMinutes(10);

  private static final long NO_REREADING = Long.MAX_VALUE;
  private static final long WHOLE_LOG = Long.MIN_VALUE;

  /** While the tables grow, they take up to this much for each entry. */
  private static final int BYTES_AN_ENTRY = 112;

  /** What has ended one rule's violations. */
  private static final class Endings {
    /** The low halves of the IDs that are withdrawn or acknowledged. */
    Set<Long> named = new HashSet<>();

    Map<Long, StepOrder> lastResolutionBySlice = new HashMap<>();
    boolean resolves;

    /** Its violations have yet to be put in the filter, from the log's start. */
    boolean awaitsRereading;

    /** Its violations before this cursor are in the filter. */
    long filteredUpTo;

    /** No resolution that was passed over is later. */
    long passedOverUpToNs = Long.MIN_VALUE;

    boolean areTooMany;

    int size() {
      return named.size() + lastResolutionBySlice.size();
    }
  }

  private final VerdictLog log;
  private final long mostEntries;
  private final int filterBits;
  private final BitSet violatedSlices = new BitSet();
  private final Map<String, Endings> byRule = new HashMap<>();
  private long cursor;

  /** The time from which the log must be read again, once its end is reached. */
  private long rereadFromNs = NO_REREADING;

  /** While it is, the resolutions before this cursor matter only from that time on. */
  private long readUpTo;

  private long rereadingFromNs = WHOLE_LOG;

  /** Where the log started when it was first read, and when that was. */
  private long firstCursor = -1;

  private long startNanos = System.nanoTime() - BETWEEN_FRESH_STARTS.toNanos();

  OpenViolations(VerdictLog log, long memoryBytes) {
    this.log = log;
    this.filterBits = Math.clamp(memoryBytes, 1, 1 << 30);
    this.mostEntries = (memoryBytes - filterBits / Byte.SIZE) / BYTES_AN_ENTRY;
  }

  /** Reads to the log's end, or fails with a 503. The next call goes on from where this one got. */
  synchronized void catchUp() {
    long untilNanos = System.nanoTime() + PATIENCE.toNanos();
    long end = Long.MAX_VALUE;
    while (true) {
      makeRoom();
      Page page = log.read(Read.inOrder(cursor, PAGE_BYTES, 0));
      firstCursor = firstCursor < 0 ? page.from() : firstCursor;
      end = Math.min(end, page.end());
      for (int i = 0; i < page.batches().size() && page.offsets().get(i) < end; i++) {
        note(page.batches().get(i), page.offsets().get(i));
      }
      cursor = Math.max(cursor, Math.min(end, page.next()));
      readUpTo = Math.max(readUpTo, cursor);
      if (cursor >= end && rereadFromNs == NO_REREADING) {
        return;
      } else if (cursor >= end) {
        rewind();
      }
      if (System.nanoTime() - untilNanos > 0) {
        throw HttpFailure.unavailable(
            "this node is reading which violations have ended, and is at cursor %d of %d. Ask again"
                .formatted(cursor, page.end()));
      }
    }
  }

  private void rewind() {
    cursor = rereadFromNs == WHOLE_LOG ? 0 : Math.min(cursor, log.firstSince(rereadFromNs));
    rereadingFromNs = rereadFromNs;
    rereadFromNs = NO_REREADING;
    byRule.values().forEach(endings -> endings.awaitsRereading = false);
  }

  /** Starts afresh if some endings may have expired, or else gives up the rule with the most. */
  private void makeRoom() {
    boolean isFull = byRule.values().stream().mapToLong(Endings::size).sum() > mostEntries;
    if ((isFull || byRule.values().stream().anyMatch(endings -> endings.areTooMany))
        && System.nanoTime() - startNanos >= BETWEEN_FRESH_STARTS.toNanos()
        && log.read(Read.peek(0, 0)).from() > firstCursor) {
      byRule.clear();
      violatedSlices.clear();
      cursor = 0;
      readUpTo = 0;
      firstCursor = -1;
      startNanos = System.nanoTime();
    } else if (isFull) {
      Endings most = Collections.max(byRule.values(), Comparator.comparingInt(Endings::size));
      most.areTooMany = true;
      most.named = new HashSet<>();
      most.lastResolutionBySlice = new HashMap<>();
    }
  }

  private void note(byte[] bytes, long offset) {
    Endings endings = byRule.computeIfAbsent(VerdictBatch.ruleOf(bytes), _ -> new Endings());
    if (endings.areTooMany) {
      return;
    }
    boolean filters =
        endings.resolves && !endings.awaitsRereading && offset >= endings.filteredUpTo;
    endings.filteredUpTo = filters ? offset + 1 : endings.filteredUpTo;
    for (VerdictBatch batch = VerdictBatch.withEndings(bytes); batch.next(); ) {
      Verdict model = batch.model();
      if (model.withdraws() != null) {
        endings.named.add(model.withdraws().low());
      } else if (model.acknowledgement() != null) {
        endings.named.add(model.acknowledgement().violation().low());
      } else if (model.kind() == Verdict.Kind.RESOLUTION) {
        if (offset >= readUpTo || batch.timeNs() >= rereadingFromNs) {
          noteResolution(batch, endings);
        }
      } else if (filters && model.isViolation()) {
        violatedSlices.set(Math.floorMod(sliceOf(batch.verdict()), filterBits));
        if (batch.timeNs() <= endings.passedOverUpToNs) {
          rereadFromNs = Math.min(rereadFromNs, batch.timeNs());
        }
      }
    }
  }

  private void noteResolution(VerdictBatch batch, Endings endings) {
    if (!endings.resolves) {
      endings.resolves = true;
      endings.awaitsRereading = true;
      rereadFromNs = WHOLE_LOG;
    } else if (!endings.awaitsRereading) {
      Verdict resolution = batch.verdict();
      long slice = sliceOf(resolution);
      if (violatedSlices.get(Math.floorMod(slice, filterBits))) {
        endings.lastResolutionBySlice.merge(
            slice, StepOrder.of(resolution), (known, next) -> known.isBefore(next) ? next : known);
      } else {
        endings.passedOverUpToNs = Math.max(endings.passedOverUpToNs, resolution.timeNs());
      }
    }
  }

  /** Whether a batch's present verdict is an open violation, as of the last {@link #catchUp}. */
  synchronized boolean test(VerdictBatch batch) {
    Verdict model = batch.model();
    Endings endings = byRule.get(model.rule().name());
    if (!model.isViolation() || endings == null) {
      return model.isViolation();
    } else if (endings.areTooMany) {
      throw HttpFailure.badRequest(
          ("more violations of %s have ended than this node's --memory can tell from open ones. Ask"
                  + " for another rule or team, or keep fewer, with 'slicewatch retention'")
              .formatted(model.rule().name()));
    } else if (endings.named.contains(batch.idLow())) {
      return false;
    } else if (endings.lastResolutionBySlice.isEmpty()) {
      return true;
    }
    Verdict violation = batch.verdict();
    StepOrder resolution = endings.lastResolutionBySlice.get(sliceOf(violation));
    return resolution == null || !StepOrder.of(violation).isBefore(resolution);
  }

  /** A hash of a verdict's rule and binding. Destinations store it, so it must never change. */
  public static long sliceOf(Verdict verdict) {
    HashStream64 hash = Hashing.komihash5_0().hashStream().putString(verdict.rule().name());
    new TreeMap<>(verdict.binding()).forEach((name, key) -> hash.putString(name).putString(key));
    return hash.getAsLong();
  }
}
