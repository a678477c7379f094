package io.slicewatch.simulator.oracle;

import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.load.Emission;
import io.slicewatch.simulator.load.Tenant;
import io.slicewatch.simulator.load.TenantHistory;
import io.slicewatch.simulator.load.TenantRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All of a tenant's events, accepted or not, in the order in which they happened.
 *
 * <p>The tenant's witness rule fails once for each accepted event. So its verdicts tell which
 * events were accepted and what their effective times are, through nothing but the public verdict
 * format.
 */
final class TrueTrace {
  /** The tags that a source has given may have lifted a lost event by up to this much. */
  private static final long OWN_TAGS_LIFT_NS = 200_000;

  /** The cluster makes a gap of an event whose bound is over this. */
  private static final long MOST_ERROR_NS = 1_000_000_000;

  private final TenantHistory history;
  private final ClockLimits limits;
  private final long[] stampsNs;

  /** The effective times of the drops that the witness reported with their keys, by serial. */
  private final Map<Integer, Long> dropsNs = new HashMap<>();

  /** For each event, the true time to which a tag that was ahead may have lifted it. */
  private final long[] liftedToNs;

  private final BitSet tooUncertain = new BitSet();
  private final BitSet ignored = new BitSet();
  private final BitSet witnessedSerials = new BitSet();
  private final List<TrueEvent> bySerial = new ArrayList<>();
  private final List<TrueEvent> events;

  TrueTrace(Tenant tenant, List<Verdict> witnessed, ClockLimits limits) {
    this.history = tenant.history();
    this.limits = limits;
    List<Emission> emissions = tenant.history().emissions();
    this.liftedToNs = new long[emissions.size()];
    this.stampsNs = new long[emissions.size()];
    Arrays.fill(stampsNs, TrueEvent.NOT_ACCEPTED);
    witnessed.stream().filter(Verdict::isViolation).forEach(this::takeStamp);
    witnessed.stream()
        .filter(TrueTrace::tellsOfDrop)
        .forEach(drop -> dropsNs.put(serialOf(drop), drop.timeNs()));
    RuleSet file = RuleSet.compile(tenant.rules().text());
    witnessed.stream()
        .filter(verdict -> tellsOfIgnoredWaiter(verdict, file))
        .forEach(suspect -> stampsNs[serialOf(suspect)] = suspect.timeNs());
    Map<String, TrueEvent> previous = new HashMap<>();
    for (Emission emission : emissions) {
      if (tenant.isJudgedInTrueTime()) {
        bySerial.add(inTrueTime(emission, previous.get(emission.client())));
        previous.put(emission.client(), bySerial.getLast());
      } else {
        bySerial.add(inClusterTime(emission, previous.get(emission.source())));
        previous.put(emission.source(), bySerial.getLast());
      }
    }
    keepLostEventsInTheirSourcesOrder();
    bySerial.stream()
        .filter(event -> Interpreter.failsItsCondition(file, event.at(0)))
        .forEach(event -> ignored.set(event.emission().serial()));
    Comparator<TrueEvent> byTime = Comparator.comparingLong(TrueEvent::timeNs);
    // A post that the cluster never took, and that its client gave up on, counts as never sent.
    this.events =
        bySerial.stream()
            .filter(event -> event.isAccepted() || !history.wasGivenUp(event.emission()))
            .filter(event -> event.isAccepted() || !isIgnored(event) || mayBeLost(event))
            .sorted(
                tenant.isJudgedInTrueTime()
                    ? byTime
                    : byTime.thenComparing(event -> event.emission().source()))
            .toList();
  }

  List<TrueEvent> events() {
    return events;
  }

  TrueEvent of(Emission emission) {
    return bySerial.get(emission.serial());
  }

  /** Whether a tag from the future may have widened the event's bound so far that it is a gap. */
  boolean mayBeTooUncertain(TrueEvent event) {
    return tooUncertain.get(event.emission().serial());
  }

  /** Whether a fault excuses the cluster for never accepting an event. */
  boolean mayBeLost(TrueEvent event) {
    return mayBeTooUncertain(event) || history.mayBeLost(event.emission());
  }

  /**
   * Whether its declaration's {@code if} does not hold, so that not even the witness may see it. It
   * stays in the trace only if it may have been lost or was partly late, since the cluster then
   * cannot test that.
   */
  boolean isIgnored(TrueEvent event) {
    return ignored.get(event.emission().serial());
  }

  /**
   * The true time from which a skew of the wall clocks may be reported, or the greatest long. Its
   * notice starts at the frontier, which an earlier fault may have held.
   */
  long firstSkewNs() {
    long wrongNs = history.wrongNodeClocksNs();
    return wrongNs == Long.MAX_VALUE ? wrongNs : limits.troubledSinceNs(wrongNs);
  }

  /** Whether the witness has a violation for it. */
  boolean wasSeen(TrueEvent event) {
    return witnessedSerials.get(event.emission().serial());
  }

  /** An accepted event as it is, a reported drop as if it had been accepted, or else nothing. */
  Stream<TrueEvent> withItsPlace(TrueEvent event) {
    Long dropNs = dropsNs.get(event.emission().serial());
    return Stream.of(dropNs == null || event.isAccepted() ? event : event.stampedAt(dropNs))
        .filter(TrueEvent::isAccepted);
  }

  private static boolean tellsOfDrop(Verdict verdict) {
    return !verdict.isViolation()
        && !verdict.suspect()
        && !verdict.isAboutWholeRule()
        && verdict.gaps().stream().anyMatch(gap -> gap.cause().equals("dropped"));
  }

  /**
   * A post that has waited may be accepted and partly late. The record of that has only keys, so
   * the witness suspects even an event whose {@code if} does not hold, and only so shows its stamp.
   */
  private boolean tellsOfIgnoredWaiter(Verdict verdict, RuleSet file) {
    if (!verdict.suspect()
        || verdict.isAboutWholeRule()
        || verdict.gaps().stream().noneMatch(gap -> gap.cause().equals("late"))) {
      return false;
    }
    Emission emission = history.emissions().get(serialOf(verdict));
    return history.hasWaited(emission)
        && !history.mayBeLost(emission)
        && Interpreter.failsItsCondition(
            file, TraceEvent.of(emission.type(), emission.source(), 0, emission.fields()));
  }

  private static int serialOf(Verdict witnessed) {
    return Integer.parseInt(witnessed.binding().getOrDefault(TenantRules.SERIAL, ""));
  }

  private void takeStamp(Verdict seen) {
    int serial = serialOf(seen);
    Invariant.EXACTLY_ONCE.require(
        stampsNs[serial] == TrueEvent.NOT_ACCEPTED,
        () -> "applied twice, first at " + stampsNs[serial] + ": " + seen.toJson());
    stampsNs[serial] = seen.timeNs();
    witnessedSerials.set(serial);
  }

  /**
   * A stamp is within the limit of the truth, and its bounds reach as far again. A tag or the
   * source's previous event may lift it to their own latest time.
   */
  private TrueEvent inTrueTime(Emission emission, @Nullable TrueEvent previous) {
    long atNs = emission.happenedNs();
    long syncedNs = Math.max(atNs, history.firstContactNs(emission.client()));
    long errorNs = Math.max(limits.errorNs(atNs), limits.errorNs(syncedNs));
    long reachNs = 2 * (errorNs + ClockLimits.driftNs(syncedNs - atNs));
    long liftedNs = atNs + emission.tag().aheadNs();
    long latestNs = Math.max(liftedNs, history.answerNs(emission)) + reachNs;
    Emission cause = emission.tag().cause();
    for (TrueEvent earlier : Arrays.asList(previous, cause == null ? null : of(cause))) {
      if (earlier != null) {
        latestNs = Math.max(latestNs, earlier.latestNs());
        liftedNs = Math.max(liftedNs, liftedToNs[earlier.emission().serial()]);
      }
    }
    liftedToNs[emission.serial()] = liftedNs;
    tooUncertain.set(emission.serial(), liftedNs > atNs && latestNs - atNs > MOST_ERROR_NS);
    return new TrueEvent(emission, atNs, atNs - reachNs, latestNs, stampsNs[emission.serial()]);
  }

  /**
   * Here the effective time is the truth. That of a lost event follows docs/reference/semantics.md.
   */
  private TrueEvent inClusterTime(Emission emission, @Nullable TrueEvent previous) {
    long stampNs = stampsNs[emission.serial()];
    boolean own = emission.timing() == Emission.Timing.OWN;
    long errorNs = own ? 0 : 2 * limits.errorNs(emission.happenedNs());
    long timeNs = stampNs;
    if (stampNs == TrueEvent.NOT_ACCEPTED) {
      timeNs = Math.max(emission.readingNs(), emission.tag().timeNs() + 1);
      timeNs = Math.max(timeNs, previous == null ? 0 : previous.timeNs());
      errorNs += OWN_TAGS_LIFT_NS;
    }
    long earliestNs = Math.min(emission.readingNs(), timeNs) - errorNs;
    return new TrueEvent(emission, timeNs, earliestNs, timeNs + errorNs, stampNs);
  }

  private void keepLostEventsInTheirSourcesOrder() {
    Map<String, Long> nextNs = new HashMap<>();
    for (int serial = bySerial.size() - 1; serial >= 0; serial--) {
      TrueEvent event = bySerial.get(serial);
      long timeNs = nextNs.merge(event.emission().source(), event.timeNs(), Math::min);
      if (!event.isAccepted() && timeNs < event.timeNs()) {
        long earliestNs = Math.min(event.earliestNs(), timeNs);
        bySerial.set(
            serial,
            new TrueEvent(event.emission(), timeNs, earliestNs, event.latestNs(), event.stampNs()));
      }
    }
  }
}
