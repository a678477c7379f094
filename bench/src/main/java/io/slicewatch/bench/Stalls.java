package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.MILLISECOND_NS;
import static io.slicewatch.bench.Workload.SECOND_NS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * When sources straggle, and which violations that holds up. It follows from the plan alone, so
 * every part knows the stalls of the others.
 */
final class Stalls {
  static final Stalls NONE = new Stalls(List.of(), 0);

  private static final long MINUTE_NS = 60 * SECOND_NS;
  private static final double CLOSING_SHARE = 0.01;

  /** A source is overdue from its last frame, which left up to this long before the stall. */
  private static final long FRAME_INTERVAL_NS = 250 * MILLISECOND_NS;

  /** A lane with this many sources asks for frames less often. */
  private static final int CROWD = 200;

  private static final long CROWDED_FRAME_INTERVAL_NS = 500 * MILLISECOND_NS;

  /** What a stalled source emits. */
  enum Service {
    HOLDING,
    SETTLING,
    CLOSING
  }

  /** What befalls a source, from the shortest to the longest. */
  enum Cause {
    PAUSE(SECOND_NS, Alert.DURING_PAUSE),
    /** The length is the time that adoption is allowed. */
    KILL(SECOND_NS, Alert.DURING_KILL),
    CUT_OFF(20 * SECOND_NS, Alert.DURING_CUT_OFF);

    final long lengthNs;
    final Alert alerts;

    Cause(long lengthNs, Alert alerts) {
      this.lengthNs = lengthNs;
      this.alerts = alerts;
    }
  }

  /** One stall of one source of a part. */
  record Stall(Cause cause, Service service, int part, long fromNs) {
    long untilNs() {
      return fromNs + cause.lengthNs;
    }
  }

  private final List<Stall> stalls;
  private final long frameIntervalNs;

  private Stalls(List<Stall> stalls, int sources) {
    this.stalls = stalls;
    this.frameIntervalNs = sources >= CROWD ? CROWDED_FRAME_INTERVAL_NS : FRAME_INTERVAL_NS;
  }

  static Stalls of(Workload workload) {
    if (!workload.has(Profile.STRAGGLERS)) {
      return NONE;
    }
    SplittableRandom random = new SplittableRandom(workload.seed());
    List<Stall> stalls = new ArrayList<>();
    for (long atNs = SECOND_NS; atNs < workload.endNs(); atNs += 2 * SECOND_NS) {
      Service busy = random.nextBoolean() ? Service.HOLDING : Service.SETTLING;
      Service service = random.nextDouble() < CLOSING_SHARE ? Service.CLOSING : busy;
      stalls.add(new Stall(Cause.PAUSE, service, random.nextInt(workload.parts()), atNs));
    }
    // These take turns, or a few minutes' figures would hang on a few tosses of a coin.
    for (int minute = 0; minute * MINUTE_NS < workload.endNs(); minute++) {
      Service service = minute % 2 == 0 ? Service.HOLDING : Service.SETTLING;
      int part = random.nextInt(workload.parts());
      stalls.add(new Stall(Cause.CUT_OFF, service, part, minute * MINUTE_NS + 20 * SECOND_NS));
      stalls.add(
          new Stall(Cause.KILL, Service.SETTLING, part, minute * MINUTE_NS + 10 * SECOND_NS));
    }
    stalls.removeIf(stall -> stall.untilNs() > workload.endNs());
    stalls.sort(Comparator.comparingLong(Stall::fromNs));
    return new Stalls(stalls, workload.sources());
  }

  List<Stall> all() {
    return stalls;
  }

  /** Names the longest kind of stall under way at a time, whether or not it matters. */
  Alert causeAt(long atNs) {
    return stalls.stream()
        .filter(stall -> covers(stall, atNs))
        .map(Stall::cause)
        .max(Comparator.naturalOrder())
        .map(cause -> cause.alerts)
        .orElse(Alert.BETWEEN_STALLS);
  }

  /**
   * Returns when the last source that could have changed a violation is back, or -1 if none could.
   *
   * @param storyFromNs when the first event that led to it was planned
   */
  long heldUntilNs(String rule, long storyFromNs, long plannedNs) {
    return stalls.stream()
        .filter(stall ->
            covers(stall, plannedNs) && couldChange(stall, rule, covers(stall, storyFromNs)))
        .mapToLong(Stall::untilNs)
        .max()
        .orElse(-1);
  }

  /** Whether the stalled source was overdue at a planned time. */
  private boolean covers(Stall stall, long atNs) {
    return atNs >= stall.fromNs() - frameIntervalNs && atNs <= stall.untilNs();
  }

  /** Reasons from each rule's text, for a source that may hold any events of its types. */
  private static boolean couldChange(Stall stall, String rule, boolean beganInStall) {
    return switch (stall.service()) {
      case SETTLING -> !rule.startsWith("no_hold_on_closed_account");
      case CLOSING ->
          rule.startsWith("no_hold_on_closed_account") || rule.startsWith("holds_end_with_account");
      // Any hold changes a total, and an earlier one of the same ID changes the amount held.
      case HOLDING ->
          rule.startsWith("account_within_limit")
              || (rule.startsWith("capture_within_hold") && beganInStall);
    };
  }
}
