package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Remembers when drops and gaps may have led one rule version's true instances away from its rows,
 * after that doubt has ended. Evidence tells of the row alone, and a late event may have mattered
 * only on the other way.
 *
 * <p>What a drop or a gap did is over once the rule has no doubt left. The keys of the latest drops
 * are kept for an hour. The others count for every key, which only withdraws more.
 */
final class PastDoubts {
  private static final int MOST_KEYS = 1000;
  private static final long KEPT_FOR_NS = 3_600_000_000_000L;

  /** The earliest time of some drops or gaps, and the latest at which one acted. */
  private record Span(long fromNs, long untilNs) {
    static final Span NONE = new Span(Long.MAX_VALUE, Long.MIN_VALUE);

    Span join(Span other) {
      return new Span(Math.min(fromNs, other.fromNs), Math.max(untilNs, other.untilNs));
    }

    long fromNsIfItReaches(long timeNs) {
      return untilNs >= timeNs ? fromNs : Long.MAX_VALUE;
    }

    void write(ByteWriter out) {
      out.writeLong(fromNs);
      out.writeLong(untilNs);
    }

    static Span read(ByteReader in) {
      return new Span(in.readLong(), in.readLong());
    }
  }

  /** When the rule had any doubt. */
  private final Periods doubted = new Periods();

  /** The latest drops, while the version runs. */
  private @Nullable BindingMap recent;

  private Span allDrops = Span.NONE;
  private Span everyKey = Span.NONE;
  private long passedNs = Long.MIN_VALUE;

  /** Until then, some binding's true instance may have come of another order than its row. */
  private long racedNs = Long.MIN_VALUE;

  /** Goes on to a time, until which the rule may have had some doubt. */
  void pass(long timeNs, boolean hadDoubt) {
    if (hadDoubt) {
      doubted(passedNs, timeNs);
    }
    passedNs = Math.max(passedNs, timeNs);
  }

  void doubted(long fromNs, long untilNs) {
    if (fromNs <= untilNs) {
      doubted.add(fromNs, untilNs);
    }
  }

  /** Takes an empty map for the keys of drops, or with none forgets those. */
  void keepKeysIn(@Nullable BindingMap map) {
    everyKey = map == null ? everyKey.join(allDrops) : everyKey;
    recent = map;
  }

  /** Notes a lost or late event that can change an instance, and when the rule learned of it. */
  void dropped(Binding event, long timeNs, long atNs) {
    doubted(timeNs, atNs);
    Span span = new Span(timeNs, atNs);
    allDrops = allDrops.join(span);
    if (recent == null) {
      everyKey = everyKey.join(span);
    } else {
      ByteWriter out = new ByteWriter(2 * Long.BYTES);
      dropsOf(event).join(span).write(out);
      recent.put(event, out.toArray(), Value.later(atNs, KEPT_FOR_NS));
      while (recent.size() > MOST_KEYS) {
        forget(recent, Objects.requireNonNull(recent.firstDueBy(recent.firstDueNs())));
      }
    }
  }

  void raced(long untilNs) {
    racedNs = Math.max(racedNs, untilNs);
  }

  boolean hasRacedSince(long timeNs) {
    return racedNs >= timeNs;
  }

  /** Notes drops or gaps whose keys are not kept. */
  void anyKey(long fromNs, long untilNs) {
    doubted(fromNs, untilNs);
    everyKey = everyKey.join(new Span(fromNs, untilNs));
  }

  private Span dropsOf(Binding event) {
    byte[] bytes = recent == null ? null : recent.get(event);
    return bytes == null ? Span.NONE : Span.read(new ByteReader(bytes, 0, bytes.length));
  }

  /** Forgets the keys that have had their time. */
  void tidy(long nowNs) {
    if (recent != null) {
      for (Binding due = recent.firstDueBy(nowNs); due != null; due = recent.firstDueBy(nowNs)) {
        forget(recent, due);
      }
      recent.trim();
    }
  }

  private void forget(BindingMap keys, Binding event) {
    everyKey = everyKey.join(dropsOf(event));
    keys.remove(event);
  }

  /** No drop or gap before the time that this returns still had any effect at the given one. */
  long sinceNs(long timeNs) {
    return doubted.startOf(timeNs);
  }

  /**
   * Returns the time of the first drop or gap that some late events may have met, or the end of
   * time.
   *
   * @param masks those of all the rule's events
   * @param late their keys, or none if those are not known
   */
  long firstNs(int[] masks, Binding late, long lateNs) {
    long sinceNs = sinceNs(lateNs);
    List<Span> met = new ArrayList<>(List.of(everyKey));
    if (recent == null
        || !Arrays.stream(masks)
            .allMatch(mask ->
                RuleShape.inside(mask, late.mask())
                    || (late.mask() != 0 && RuleShape.inside(late.mask(), mask)))) {
      met.add(allDrops);
    } else {
      Arrays.stream(masks).forEach(mask -> met.add(dropsOf(late.project(mask))));
      recent.forEachContaining(late, under -> met.add(dropsOf(under)));
    }
    return met.stream().mapToLong(span -> span.fromNsIfItReaches(sinceNs)).min().orElseThrow();
  }

  /** Writes all but the keys. */
  void write(ByteWriter out) {
    out.writeLong(passedNs);
    out.writeLong(racedNs);
    doubted.write(out);
    everyKey.write(out);
    allDrops.write(out);
  }

  /** Adds what {@link #write} wrote to what is here. */
  void read(ByteReader in) {
    passedNs = Math.max(passedNs, in.readLong());
    raced(in.readLong());
    doubted.read(in);
    everyKey = everyKey.join(Span.read(in));
    allDrops = allDrops.join(Span.read(in));
  }
}
