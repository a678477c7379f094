package io.slicewatch.server.delivery;

import io.slicewatch.cluster.verdicts.BatchBuilder;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.server.api.OpenViolations;
import io.slicewatch.server.api.VerdictLog;
import io.slicewatch.server.http.HttpFailure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a resolution again after each violation that it ends and that was stored later, as when a
 * gap held the violation back. So whoever reads the log in order learns of the violation's end, and
 * that end expires no sooner than the violation.
 *
 * <p>It follows the log on its primary, while some rule resolves. A repeat's ID follows from its
 * violation's, so doing the same work twice stores nothing more.
 */
final class ResolutionRepeater implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(ResolutionRepeater.class);
  private static final String KEY = "repeated-resolutions";
  private static final byte FORMAT = 1;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int BATCH_BYTES = 128 << 10;
  private static final Duration WAIT = Duration.ofSeconds(1);
  private static final Duration BETWEEN_SAVES = Duration.ofSeconds(10);

  private record Violation(Verdict verdict, long cursor) {}

  private final VerdictLog log;
  private final Supplier<Set<String>> resolvingRules;
  private final LongSupplier clusterNs;

  /** No resolution before the cursor is later. A rule that is not here has {@link #startNs}. */
  private final Map<String, Long> resolvedUpToNs = new HashMap<>();

  private long startNs;
  private long cursor = -1;
  private boolean isSaved;
  private long savedNanos = System.nanoTime() - BETWEEN_SAVES.toNanos();

  ResolutionRepeater(VerdictLog log, Supplier<Set<String>> resolvingRules, LongSupplier clusterNs) {
    this.log = log;
    this.resolvingRules = resolvingRules;
    this.clusterNs = clusterNs;
  }

  @Override
  public void run() {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        if (!tryStep()) {
          Thread.sleep(WAIT);
        }
      }
    } catch (InterruptedException stopped) {
      LOG.debug("Another node repeats resolutions now");
    }
  }

  private boolean tryStep() {
    try {
      Set<String> rules = resolvingRules.get();
      if (!rules.isEmpty()) {
        step(rules);
        return true;
      }
    } catch (HttpFailure unavailable) {
      LOG.debug("Repeating resolutions waits for the cluster: {}", unavailable.getMessage());
    } catch (RuntimeException bug) {
      LOG.error("Repeating resolutions met a bug, and is tried again", bug);
    }
    return false;
  }

  /** Handles the next page of the log. */
  void step(Set<String> rules) {
    if (cursor < 0) {
      takeOver();
    }
    Page page = log.read(Read.inOrder(cursor, PAGE_BYTES, WAIT.toNanos()));
    Map<String, List<Violation>> lateByRule = new HashMap<>();
    for (int i = 0; i < page.batches().size(); i++) {
      String rule = VerdictBatch.ruleOf(page.batches().get(i));
      if (rules.contains(rule)) {
        List<Violation> late = lateByRule.computeIfAbsent(rule, _ -> new ArrayList<>());
        note(rule, page.batches().get(i), page.offsets().get(i), late);
      }
    }
    lateByRule.values().removeIf(List::isEmpty);
    lateByRule.forEach(this::repeatFor);
    cursor = Math.max(cursor, page.next());
    // Saving is itself an entry of the log, which must not lead to saving again.
    isSaved &= page.batches().isEmpty();
    if (!isSaved && System.nanoTime() - savedNanos >= BETWEEN_SAVES.toNanos()) {
      log.put(KEY, ByteBuffer.allocate(1 + Long.BYTES).put(FORMAT).putLong(cursor).array());
      isSaved = true;
      savedNanos = System.nanoTime();
    }
  }

  private void takeOver() {
    byte[] saved = log.get(KEY);
    if (saved != null && saved[0] != FORMAT) {
      throw new IllegalStateException(KEY + " is of a newer release");
    }
    long from = saved == null ? log.end() : ByteBuffer.wrap(saved).getLong(1);
    startNs = clusterNs.getAsLong();
    cursor = from;
  }

  /** Adds a batch's violations that are no later than some resolution before them. */
  private void note(String rule, byte[] bytes, long offset, List<Violation> late) {
    long upToNs = resolvedUpToNs.getOrDefault(rule, startNs);
    for (VerdictBatch batch = VerdictBatch.withEndings(bytes); batch.next(); ) {
      if (batch.model().kind() == Verdict.Kind.RESOLUTION) {
        upToNs = Math.max(upToNs, batch.timeNs());
      } else if (batch.model().isViolation() && batch.timeNs() <= upToNs) {
        late.add(new Violation(batch.verdict(), offset));
      }
    }
    resolvedUpToNs.put(rule, upToNs);
  }

  private void repeatFor(String rule, List<Violation> late) {
    Map<Long, List<Violation>> bySlice = new HashMap<>();
    for (Violation violation : late) {
      bySlice
          .computeIfAbsent(OpenViolations.sliceOf(violation.verdict), _ -> new ArrayList<>())
          .add(violation);
    }
    long fromNs = late.stream().mapToLong(each -> each.verdict.timeNs()).min().orElseThrow();
    List<Verdict> repeats = new ArrayList<>();
    log.scanSince(
        fromNs,
        late.getLast().cursor,
        (batch, offset) -> {
          if (batch.model().kind() == Verdict.Kind.RESOLUTION
              && batch.model().rule().name().equals(rule)) {
            Verdict resolution = batch.verdict();
            bySlice.computeIfPresent(
                OpenViolations.sliceOf(resolution),
                (_, open) -> repeat(resolution, offset, open, repeats));
          }
          return !bySlice.isEmpty();
        });
    BatchBuilder batch = new BatchBuilder();
    for (int i = 0; i < repeats.size(); i++) {
      batch.add(repeats.get(i));
      if (batch.wholeBytes() >= BATCH_BYTES || i == repeats.size() - 1) {
        log.publish(batch.take());
      }
    }
  }

  /** Returns the violations that the resolution at a cursor leaves open, or null for none. */
  private static @Nullable List<Violation> repeat(
      Verdict resolution, long offset, List<Violation> violations, List<Verdict> repeats) {
    List<Violation> open = new ArrayList<>();
    for (Violation violation : violations) {
      if (offset < violation.cursor && resolution.ends(violation.verdict)) {
        repeats.add(Verdicts.repeatAfter(resolution, violation.verdict.id()));
      } else {
        open.add(violation);
      }
    }
    return open.isEmpty() ? null : open;
  }
}
