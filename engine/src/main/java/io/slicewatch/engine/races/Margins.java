package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.Variables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a guard failed by enough of a margin that neither the error in {@code time} nor the
 * order of racing {@linkplain Commutation sums} could have spared the binding. It is asked only at
 * a failure, so a running total that any number of sources add to costs nothing until then.
 *
 * <p>Whichever racers came first, the totals that the event met lie in a box. A threshold is a
 * plane, so an event that fails at each corner of the box fails in every order. Failing that, the
 * racers that would cross the threshold in its place are taken together with it: whichever of them
 * came last met all the others' amounts.
 */
final class Margins {
  private static final int MOST_TOTALS = 6;

  /**
   * What a binding's earlier failures leave behind.
   *
   * @param latestNs the last of them had happened by then
   * @param slack how far each variable may be off, since a failure did not add what a sum would
   *     have
   */
  record Crossing(long latestNs, long[] slack) {
    boolean hasSlack() {
      return Arrays.stream(slack).anyMatch(amount -> amount != 0);
    }

    byte[] toBytes() {
      ByteWriter out = new ByteWriter(64);
      out.writeLong(latestNs);
      out.writeVarint(slack.length);
      Arrays.stream(slack).forEach(out::writeVarint);
      return out.toArray();
    }

    static Crossing fromBytes(byte[] bytes) {
      ByteReader in = new ByteReader(bytes, 0, bytes.length);
      long latestNs = in.readLong();
      long[] slack = new long[in.readCount()];
      Arrays.setAll(slack, _ -> in.readVarint());
      return new Crossing(latestNs, slack);
    }
  }

  /** Whether a failure is a violation, and what to remember, if anything. */
  record Ruling(boolean stands, @Nullable Crossing crossing) {
    static final Ruling STANDS = new Ruling(true, null);
  }

  /** The least and the greatest that each variable could be, less what it is. */
  private record Box(long[] low, long[] high) {
    void include(long[] amounts, int sign) {
      for (int i = 0; i < low.length; i++) {
        low[i] += Math.min(0, sign * amounts[i]);
        high[i] += Math.max(0, sign * amounts[i]);
      }
    }
  }

  private record Added(Route route, int state) {}

  private final ScenarioSteps steps;
  private final Frame frame;
  private final Variables declared;
  private final List<SliceEvent> slice;
  private final Map<Added, Line[]> additions = new HashMap<>();
  private final long reachNs;

  /** By event, what it adds in one state. */
  private long[] @Nullable [] knownAmounts = {};

  private int amountsState = -1;

  /** Takes all the events of a slice that race with any that it will be asked about. */
  Margins(ScenarioSteps steps, List<SliceEvent> slice) {
    this.steps = steps;
    this.frame = steps.frame;
    this.declared = steps.rule.variables();
    this.slice = slice;
    this.reachNs = 2L * slice.stream().mapToInt(SliceEvent::errorNs).max().orElse(0);
  }

  /** The index of the first event that is not before a time. */
  int firstFrom(long timeNs) {
    int low = 0;
    for (int high = slice.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      low = slice.get(middle).timeNs() < timeNs ? middle + 1 : low;
      high = slice.get(middle).timeNs() < timeNs ? high : middle;
    }
    return low;
  }

  List<SliceEvent> slice() {
    return slice;
  }

  /** Rules on the failure of one event of the slice, given the instance that it met. */
  Ruling judge(int index, InstanceState met, @Nullable Crossing earlier) {
    SliceEvent event = slice.get(index);
    Line failed = met.isLive() && !event.isLost() ? line(event, met, new long[0], 0) : null;
    if (failed == null || !failed.fails()) {
      return Ruling.STANDS;
    }
    long errorNs = ScenarioSteps.elapsedErrorNs(met, event);
    if (steps.commutation.testsTime(event.trigger())
        && !(fails(line(event, met, new long[0], -errorNs))
            && fails(line(event, met, new long[0], errorNs)))) {
      return new Ruling(false, null);
    }
    return steps.commutation.testsVariables(event.trigger())
        ? judgeTotals(index, met, failed, earlier)
        : Ruling.STANDS;
  }

  private Ruling judgeTotals(
      int index, InstanceState met, Line failed, @Nullable Crossing earlier) {
    SliceEvent event = slice.get(index);
    long[] slack = earlier == null ? new long[declared.count()] : earlier.slack;
    boolean isSum = steps.commutation.isSum(event.trigger(), met.state());
    boolean isObserver = steps.commutation.isObserver(event.trigger());
    // The races of any other event have been replayed in every order.
    List<Integer> racers = isSum || isObserver ? racers(index, event.span(), met) : List.of();
    if (racers.isEmpty() && (earlier == null || !earlier.hasSlack())) {
      return isSum && !isObserver
          ? new Ruling(true, new Crossing(event.span().lastNs(), slack))
          : Ruling.STANDS;
    }
    boolean isCertain =
        isSum && failsThroughout(event, met, new long[0], box(index, racers, met, slack));
    if (isObserver) {
      return new Ruling(isCertain, null);
    }
    boolean isFirst =
        earlier == null
            || (earlier.latestNs < event.span().firstNs()
                && racers.stream().allMatch(i -> earlier.latestNs < slice.get(i).span().firstNs()));
    boolean stands =
        isCertain || (isSum && isFirst && anotherFailsInstead(index, racers, met, slack));
    long[] wider = slack.clone();
    boolean keepsState = failed.target() == Line.STAY || failed.target() == met.state();
    if (!keepsState || !(isCertain || addsAsUsual(index, met))) {
      for (int racer : racers) {
        widen(wider, amounts(racer, met));
      }
      widen(wider, isSum && !racers.isEmpty() ? amounts(index, met) : new long[0]);
    }
    long latestNs = Math.max(event.span().lastNs(), earlier == null ? 0 : earlier.latestNs);
    return new Ruling(stands, new Crossing(latestNs, wider));
  }

  private static void widen(long[] slack, long[] amounts) {
    for (int i = 0; i < amounts.length; i++) {
      slack[i] = (long) Math.min((double) slack[i] + Math.abs((double) amounts[i]), 0x1p61);
    }
  }

  /** The sums that change a variable, and that are not known to come before or after an event. */
  private List<Integer> racers(int index, Span span, InstanceState met) {
    SliceEvent event = slice.get(index);
    List<Integer> racers = new ArrayList<>();
    int end = firstFrom(span.lastNs() + reachNs + 1);
    for (int i = firstFrom(span.firstNs() - reachNs); i < end; i++) {
      SliceEvent other = slice.get(i);
      boolean races = i < index ? !other.precedes(event) : i > index && !event.precedes(other);
      if (races
          && !steps.commutation.alwaysCommute(event.trigger(), other.trigger())
          && addsSomething(i, met)) {
        racers.add(i);
      }
    }
    return racers;
  }

  private boolean addsSomething(int index, InstanceState met) {
    if (steps.commutation.isSum(slice.get(index).trigger(), met.state())) {
      for (long amount : amounts(index, met)) {
        if (amount != 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** An earlier racer may yet have to add its amounts, and a later one may have done so. */
  private Box box(int index, List<Integer> racers, InstanceState met, long[] slack) {
    Box box = new Box(Arrays.stream(slack).map(amount -> -amount).toArray(), slack.clone());
    for (int racer : racers) {
      box.include(amounts(racer, met), racer < index ? -1 : 1);
    }
    return box;
  }

  /** Whether the last of an event and some of its earlier racers fails, whichever that is. */
  private boolean anotherFailsInstead(
      int index, List<Integer> racers, InstanceState met, long[] slack) {
    SliceEvent event = slice.get(index);
    List<Integer> together = new ArrayList<>();
    List<Integer> others = new ArrayList<>();
    long lastNs = event.span().lastNs();
    for (int racer : racers) {
      boolean joins =
          racer < index
              && !slice.get(racer).isLost()
              && fails(line(slice.get(racer), met, asLast(racer, index, met), 0));
      (joins ? together : others).add(racer);
      lastNs = joins ? Math.max(lastNs, slice.get(racer).span().lastNs()) : lastNs;
    }
    for (int later = index + 1; later < firstFrom(lastNs + reachNs + 1); later++) {
      int other = later;
      if (Collections.binarySearch(racers, later) < 0
          && addsSomething(later, met)
          && together.stream().anyMatch(member -> !slice.get(member).precedes(slice.get(other)))) {
        others.add(later);
      }
    }
    Box box = box(index, others, met, slack);
    return failsThroughout(event, met, new long[0], box)
        && together.stream()
            .allMatch(last -> failsThroughout(slice.get(last), met, asLast(last, index, met), box));
  }

  /** What the variables would have more if an earlier racer came after the failing event. */
  private long[] asLast(int racer, int index, InstanceState met) {
    long[] shift = amounts(index, met).clone();
    Arrays.setAll(shift, i -> shift[i] - amounts(racer, met)[i]);
    return shift;
  }

  private boolean failsThroughout(SliceEvent event, InstanceState met, long[] shift, Box box) {
    int[] totals =
        IntStream.range(0, box.low.length).filter(i -> box.low[i] != box.high[i]).toArray();
    Line first = null;
    for (int corner = 0; totals.length <= MOST_TOTALS && corner < 1 << totals.length; corner++) {
      long[] at = Arrays.copyOf(shift, box.low.length);
      for (int i = 0; i < totals.length; i++) {
        at[totals[i]] += (corner >>> i & 1) == 0 ? box.low[totals[i]] : box.high[totals[i]];
      }
      Line line = line(event, met, at, 0);
      if (!fails(line) || (first != null && !first.equals(line))) {
        return false;
      }
      first = line;
    }
    return first != null;
  }

  private static boolean fails(@Nullable Line line) {
    return line != null && line.fails();
  }

  /** Steps an instance whose variables, and an event whose time, are shifted. */
  private @Nullable Line line(SliceEvent event, InstanceState met, long[] shift, long shiftNs) {
    return step(event.route().lines(met.state()), event, met, shift, shiftNs);
  }

  private @Nullable Line step(
      Line[] lines, SliceEvent event, InstanceState met, long[] shift, long shiftNs) {
    met.load(frame, declared);
    for (int i = 0; i < shift.length; i++) {
      frame.setNumber(i, frame.number(i) + shift[i]);
    }
    frame.event(event.route().type(), event.bytes(), event.offset(), event.timeNs());
    return frame.stepShifted(lines, shiftNs);
  }

  private boolean addsAsUsual(int index, InstanceState met) {
    SliceEvent event = slice.get(index);
    return Arrays.equals(change(event.route().lines(met.state()), event, met), amounts(index, met));
  }

  /**
   * What a sum adds to each variable if it does not cross a threshold. A lost one is a gap's
   * affair.
   */
  private long[] amounts(int index, InstanceState met) {
    if (met.state() != amountsState) {
      amountsState = met.state();
      knownAmounts = new long[slice.size()][];
    }
    long[] amounts = knownAmounts[index];
    if (amounts == null) {
      SliceEvent event = slice.get(index);
      Line[] lines =
          additions.computeIfAbsent(
              new Added(event.route(), met.state()),
              _ ->
                  event
                      .route()
                      .compile(
                          met.state(), steps.commutation.additions(event.trigger(), met.state())));
      amounts = event.isLost() ? new long[declared.count()] : change(lines, event, met);
      knownAmounts[index] = amounts;
    }
    return amounts;
  }

  private long[] change(Line[] lines, SliceEvent event, InstanceState met) {
    long[] change = new long[declared.count()];
    if (step(lines, event, met, new long[0], 0) != null) {
      Arrays.setAll(change, frame::number);
      met.load(frame, declared);
      Arrays.setAll(change, i -> declared.isText(i) ? 0 : change[i] - frame.number(i));
    }
    return change;
  }
}
