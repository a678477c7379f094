package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A failing step in some order of a slice's events. It can stand for the failure of another order
 * if the two steps are the same, or race.
 *
 * @param stepNs the step's time in the trace
 * @param racing a step in this span races with it
 */
record Failure(long stepNs, Span racing) {
  /** Takes the place of a time if the step differs between orders. */
  static final long SEVERAL_STEPS = Long.MIN_VALUE;

  /** How to pair the failures of two scenarios, best first. */
  private static final List<BiPredicate<Failure, Failure>> PAIRINGS =
      List.of(Failure::isOfSameStep, Failure::standsFor, (_, _) -> true);

  private static final Comparator<Failure> BY_END = Comparator.comparingLong(Failure::lastNs);

  long lastNs() {
    return racing.lastNs();
  }

  private boolean isOfSameStep(Failure other) {
    return stepNs == other.stepNs && stepNs != SEVERAL_STEPS && standsFor(other);
  }

  boolean standsFor(Failure other) {
    return racing.overlaps(other.racing);
  }

  /** Returns some failures without the one that best stands for this. */
  List<Failure> takenFrom(List<Failure> failures) {
    List<Failure> rest = new ArrayList<>(failures);
    for (BiPredicate<Failure, Failure> pairing : PAIRINGS) {
      if (takeFrom(rest, pairing) != null) {
        break;
      }
    }
    return rest;
  }

  /** Of several that fit, the first to end is of the least use to a later failure. */
  private @Nullable Failure takeFrom(
      List<Failure> failures, BiPredicate<Failure, Failure> pairing) {
    Failure match =
        failures.stream().filter(each -> pairing.test(this, each)).min(BY_END).orElse(null);
    failures.remove(match);
    return match;
  }

  /** Returns as many failures as both lists have. Each stands only for what one of either does. */
  static List<Failure> common(List<Failure> some, List<Failure> others) {
    if (some.equals(others)) {
      return some;
    }
    List<Failure> common = new ArrayList<>();
    List<Failure> left = new ArrayList<>(some);
    left.sort(BY_END);
    List<Failure> unpaired = new ArrayList<>(others);
    for (BiPredicate<Failure, Failure> pairing : PAIRINGS) {
      for (Iterator<Failure> each = left.iterator(); each.hasNext(); ) {
        Failure one = each.next();
        Failure other = one.takeFrom(unpaired, pairing);
        if (other != null) {
          long stepNs = one.stepNs == other.stepNs ? one.stepNs : SEVERAL_STEPS;
          common.add(new Failure(stepNs, one.racing.intersection(other.racing)));
          each.remove();
        }
      }
    }
    return common;
  }

  void write(ByteWriter out) {
    out.writeLong(stepNs);
    racing.write(out);
  }

  static Failure read(ByteReader in) {
    return new Failure(in.readLong(), Span.read(in));
  }
}
