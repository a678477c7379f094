package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Interest;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.Protocol;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ends doubt key by key, in a rule whose {@link Presumption} never ends, because events that lack a
 * key could keep an unseen instance alive for ever.
 *
 * <p>Timers alone end every instance within some time. A binding whose slice has had no event for
 * that long after the last gap has none, and is exact from then on. So this notes who has an event
 * in that first stretch, until it has had such a quiet time. A part stands for all that contain it.
 */
final class QuietKeys {
  private final Cases cases;

  /** The time until which each binding is not known to have had a quiet time. */
  private final SpillingMap busy;

  /** Events were not noted until this time, as the state came from an earlier release. */
  private long unnotedUntilNs = Long.MIN_VALUE;

  private long cutNs = Long.MIN_VALUE;

  QuietKeys(Cases cases, SpillingMap busy) {
    this.cases = cases;
    this.busy = busy;
  }

  /** The end of the first quiet time that there can have been, or {@link Timer#NEVER}. */
  private long firstEndNs() {
    return cases.shape().quietNs == Timer.NEVER
            || cases.presumption.isExact()
            || cases.presumption.lastHiddenNs() < unnotedUntilNs
            || !(cases.shape().isFlat() || isAtSecondLevel(cases.presumption.lastHiddenNs()))
        ? Timer.NEVER
        : endNs(cases.presumption.lastHiddenNs());
  }

  private boolean isAtSecondLevel(long timeNs) {
    return cases.shape().version.isAtSecondLevel(timeNs);
  }

  private long endNs(long fromNs) {
    return Value.later(Value.later(fromNs, cases.shape().quietNs), 2L * Protocol.MAX_ERROR_NS);
  }

  /** Adds the events that may have to be noted. */
  Interest addTo(Interest own) {
    long firstEndNs = firstEndNs();
    if (firstEndNs == Timer.NEVER || (cutNs > firstEndNs && busy.size() == 0)) {
      return own;
    }
    boolean[] events = own.events().clone();
    for (int trigger : cases.shape().writers) {
      events[trigger] = true;
    }
    return new Interest(events, own.untraced(), own.timers(), own.expectsTimeouts());
  }

  void accepted(Occasion.Event event) {
    long timeNs = event.timeNs();
    long firstEndNs = firstEndNs();
    if (firstEndNs == Timer.NEVER
        || timeNs <= cases.presumption.lastHiddenNs()
        || !cases.shape().isWriter(event.route().trigger())) {
      return;
    }
    Binding binding = event.binding();
    boolean isWhole = binding.mask() == cases.shape().version.fullMask();
    boolean isBusy = timeNs <= firstEndNs || untilNs(binding) >= timeNs;
    if (isWhole) {
      if (isBusy || hasBusyPart(binding, timeNs)) {
        put(binding, endNs(timeNs));
      }
    } else if (isBusy) {
      // Parts of two kinds could take turns to keep a child alive that has no entry.
      put(binding, hasOneKindOfPart() ? endNs(timeNs) : Timer.NEVER);
    } else {
      List<Binding> under = new ArrayList<>();
      busy.forEachContaining(binding, under::add);
      under.stream()
          .filter(each -> untilNs(each) >= timeNs)
          .forEach(each -> put(each, endNs(timeNs)));
    }
  }

  /** Takes one that was dropped or late, whose case may have handed its doubt on. */
  void refused(Occasion.Event event) {
    RuleShape shape = cases.shape();
    if (shape.quietNs != Timer.NEVER
        && (shape.isFlat() || isAtSecondLevel(event.timeNs()))
        && !cases.presumption.isExact()
        && shape.isWriter(event.route().trigger())) {
      boolean ends =
          isAtSecondLevel(event.timeNs())
              && (shape.isFull(event.route().trigger()) || hasOneKindOfPart());
      put(event.binding(), ends ? endNs(event.timeNs()) : Timer.NEVER);
    }
  }

  /** Whether a whole binding has had a quiet time by a time. */
  boolean hasHad(Binding binding, long timeNs) {
    return timeNs > firstEndNs()
        && binding.mask() == cases.shape().version.fullMask()
        && untilNs(binding) < timeNs
        && !hasBusyPart(binding, timeNs);
  }

  private boolean hasBusyPart(Binding binding, long timeNs) {
    return Arrays.stream(cases.shape().partMasks)
        .anyMatch(mask -> untilNs(binding.project(mask)) >= timeNs);
  }

  private boolean hasOneKindOfPart() {
    RuleShape shape = cases.shape();
    return Arrays.stream(shape.writers)
            .filter(trigger -> !shape.isFull(trigger))
            .map(shape::mask)
            .distinct()
            .count()
        == 1;
  }

  private long untilNs(Binding binding) {
    byte[] bytes = busy.get(binding);
    return bytes == null ? Long.MIN_VALUE : ByteBuffer.wrap(bytes).getLong();
  }

  private void put(Binding binding, long untilNs) {
    if (untilNs > untilNs(binding)) {
      busy.put(binding, ByteBuffer.allocate(Long.BYTES).putLong(untilNs).array(), untilNs);
    }
  }

  /** Puts off the lulls that are not complete when timers get longer. */
  void prolong(long nowNs, long byNs) {
    pass(nowNs - 1);
    busy.walkChosen((_, _) -> true, each -> put(each, Value.later(untilNs(each), byNs))).finish();
  }

  /** Frees what no step after a time can need. */
  void pass(long timeNs) {
    cutNs = timeNs;
    for (Binding due = busy.firstDueBy(timeNs); due != null; due = busy.firstDueBy(timeNs)) {
      busy.remove(due);
    }
    busy.trim();
  }

  void write(ByteWriter out) {
    out.writeLong(unnotedUntilNs);
  }

  /** Takes in what {@link #write} wrote, or with none a snapshot of an earlier release. */
  void read(@Nullable ByteReader in, long savedNs) {
    unnotedUntilNs = Math.max(unnotedUntilNs, in == null ? savedNs : in.readLong());
  }

  SpillingMap map() {
    return busy;
  }
}
