package io.slicewatch.engine.races;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.wire.Tag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Random rules, and a trace for them whose stamps are wrong by as much as their bounds allow. */
final class RacedTrace {
  /** The engines run on this far past the end, since they stop short of their last frontier. */
  static final long RUN_ON_NS = 3_000_000_000L;

  /** The rules whose totals depend on which event failed. */
  static final List<String> ROUGH_TOTALS = List.of("limit", "window");

  static final String COMMON_EVENTS =
      "event x(a: key, b: key, n: int)\nevent y(a: key, b: key, n: int)\nevent z(a: key)\n";

  private static final int MS = 1_000_000;

  private static final List<String> COMMON_RULES =
      List.of(
          """
          rule settled per b {
            state start { on x -> open }
            state open { on y if n > 1 -> paid  on y -> done  after WAIT fail "late" -> done }
            state paid { on y fail "twice" -> done  after WAIT -> done } }\
          """,
          """
          rule closed per a {
            state start { on z -> closed }
            state closed { on x fail "held"  on y -> done  after WAIT -> done } }\
          """,
          """
          rule ends per a, b {
            state start { on x -> open }
            state open { on y -> done  on z -> closing }
            state closing { on y fail "after" -> done  after WAIT fail "open" -> done } }\
          """,
          """
          rule frozen per a, b {
            state start { on z -> frozen }
            state frozen { on x fail "spent" -> warned  on z -> done  after WAIT -> done }
            state warned { on y -> done } }\
          """,
          """
          rule sum per a { var total: int = 0
            state start { on x if total + n > 8 and n > 1 set total = total + n fail "over"
                          on x set total = total + n
                          on y set total = total - n
                          on z if total < 0 fail "negative" } }\
          """,
          """
          rule limit per a { var total: int = 0
            state start { on x set total = n -> open }
            state open { on x if total + n > 9 fail "refused"
                         on x set total = total + n
                         on z -> done
                         after WAIT -> done } }\
          """,
          """
          rule scaled per a { var total: int = 0
            state start { on x if n == 0 fail "seen"
                          on x if total > 1000 set total = n
                          on x set total = 3 * total + n + 2 } }\
          """,
          """
          rule window per a { var total: int = 0
            state start { on x set total = n -> open }
            state open { on x if total + n > 9 fail "over" -> done
                         on x set total = total + n
                         after WAIT -> done } }\
          """,
          """
          rule count per a { var seen: int = 0
            state start { on x set seen = 1 -> counting }
            state counting { on x if seen >= 3 fail "often"
                             on x set seen = seen + 1
                             on y if seen > 1 fail "read"
                             after WAIT -> done } }\
          """,
          """
          rule beats per a {
            state start { on x -> alive }
            state alive { on x -> alive  on z -> done  after WAIT fail "silent" -> done } }\
          """);

  final RandomCase given;

  /** In the trace's order. */
  final List<Stamped> stamped = new ArrayList<>();

  final long endNs;

  private final int seed;
  private final RandomGenerator random;
  private final Map<String, Stamped> lastBySource = new TreeMap<>();

  RacedTrace(int seed) {
    this(
        seed,
        50,
        start ->
            seed >= RandomCase.LOOKUPS && seed % 3 > 0
                ? commonRuleWithLookups(start)
                : seed % 3 == 0 && seed < RandomCase.LOOKUPS
                    ? commonRule(start)
                    : start.writer.file(2));
  }

  RacedTrace(int seed, int events, Function<RandomCase, String> file) {
    this.seed = seed;
    boolean isLifted = seed % 4 > 1;
    this.given =
        isLifted
            ? new RandomCase(seed, events, _ -> 250 * MS, file)
            : new RandomCase(seed, events, file);
    this.random = given.random;
    this.endNs = (isLifted ? stampWithLifts() : stampWithErrors()) + 40 * given.tickNs;
    stamped.sort(
        Comparator.comparingLong(Stamped::timeNs).thenComparing(each -> each.event().source()));
  }

  /**
   * Stamps with good clocks, which tags from up to 0.9 s ahead lift now and then. The next events
   * of such a source tie. A few events were slow to reach whoever stamped them.
   *
   * @return the true time of the last event
   */
  private long stampWithLifts() {
    int usualErrorNs = random.nextInt(3) > 0 ? MS / 10 : random.nextInt(1, 60) * MS;
    int liftOneIn = random.nextInt(4, 30);
    int stretch = random.nextInt(1, 4);
    Set<String> gaveTag = new HashSet<>();
    long trueNs = given.trace.getFirst().timeNs();
    for (TraceEvent event : given.trace) {
      trueNs +=
          1
              + switch (random.nextInt(6)) {
                case 0 -> random.nextLong(2L * usualErrorNs);
                case 1 -> given.tickNs * random.nextInt(4) + random.nextLong(2L * usualErrorNs);
                default -> random.nextLong(stretch * given.tickNs);
              };
      int delayNs = random.nextInt(20) == 0 ? random.nextInt(100 * MS) : 0;
      long ownNs = trueNs + random.nextLong(-usualErrorNs, usualErrorNs + delayNs);
      Tag tag =
          random.nextInt(liftOneIn) == 0 ? Tag.bare(trueNs + random.nextLong(900 * MS)) : Tag.NONE;
      if (!stamped.isEmpty() && random.nextInt(6) == 0) {
        String cause = stamped.getLast().event().source();
        tag = stamped.getLast().tag();
        gaveTag.add(cause);
      }
      Stamped last = lastBySource.get(event.source());
      long floorNs =
          last == null ? 0 : gaveTag.remove(event.source()) ? last.timeNs() + 1 : last.timeNs();
      long timeNs = Math.max(Math.max(ownNs, tag.timeNs() + 1), floorNs);
      add(
          event,
          timeNs,
          (int) Math.min(999 * MS, usualErrorNs + delayNs + timeNs - ownNs),
          usualErrorNs,
          tag);
    }
    return trueNs;
  }

  /** Stamps bursts of events with clocks of any quality, and returns the last true time. */
  private long stampWithErrors() {
    long limitNs = random.nextBoolean() ? 400 * MS : random.nextInt(1, 20) * MS;
    int usualErrorNs = (int) Math.min(limitNs, given.tickNs / random.nextInt(1, 12));
    int rareErrorNs = (int) Math.min(400 * MS, usualErrorNs * (random.nextBoolean() ? 1L : 30L));
    long spreadNs = (long) usualErrorNs * random.nextInt(1, 8);
    double burstShare = random.nextDouble(0.8);
    long burstNs = given.trace.getFirst().timeNs();
    long trueNs = 0;
    for (TraceEvent event : given.trace) {
      burstNs = random.nextDouble() < burstShare ? burstNs : event.timeNs();
      trueNs = Math.max(trueNs + 1, burstNs + random.nextLong(spreadNs));
      stamp(event, trueNs, random.nextInt(10) == 0 ? rareErrorNs : usualErrorNs);
    }
    return trueNs;
  }

  /** One of the shapes that the judge has short cuts for, which random rules seldom have. */
  private static String commonRule(RandomCase start) {
    return COMMON_EVENTS + commonRuleAlone(start, -1);
  }

  /** The same, with a key and an amount that only types outside the rule have. */
  static String commonRuleWithLookups(RandomCase start) {
    return """
    event x(a: key, b: key, n: int)
    event p(a: key, b: key, n: int)
    event q(b: key, c: key) with a from last p by b within WAIT
    event y(b: key) with a, n from last p by b within WAIT
    event z(c: key) with a from last q by c within WAIT
    """
            .replace("WAIT", start.tickNs * start.random.nextInt(3, 100) / MS + "ms")
        + commonRuleAlone(start, -1);
  }

  /** The same without {@link #COMMON_EVENTS}, given its place among them or -1 for any. */
  static String commonRuleAlone(RandomCase start, int chosen) {
    long waitMs = start.tickNs * start.random.nextInt(1, 20) / MS + start.random.nextInt(2);
    int index = chosen < 0 ? start.random.nextInt(COMMON_RULES.size()) : chosen;
    return COMMON_RULES.get(index).replace("WAIT", waitMs + "ms");
  }

  private void stamp(TraceEvent event, long trueNs, int mostErrorNs) {
    int earlyNs = random.nextInt(mostErrorNs);
    int lateNs = random.nextInt(mostErrorNs);
    long ownNs = trueNs + random.nextLong(-lateNs, earlyNs + 1);
    Stamped last = lastBySource.get(event.source());
    List<Stamped> causes = List.copyOf(lastBySource.values());
    Tag tag =
        causes.isEmpty() || random.nextInt(3) > 0
            ? Tag.NONE
            : causes.get(random.nextInt(causes.size())).tag();
    long timeNs = Math.max(Math.max(ownNs, tag.timeNs() + 1), last == null ? 0 : last.timeNs() + 1);
    long liftedEarlyNs = earlyNs + timeNs - ownNs;
    add(
        event,
        timeNs,
        (int) Math.min(liftedEarlyNs, Math.max(0, timeNs - trueNs) + mostErrorNs / 8),
        lateNs,
        tag);
  }

  private void add(TraceEvent event, long timeNs, int earlyNs, int lateNs, Tag tag) {
    stamped.add(
        new Stamped(
            TraceEvent.of(event.type(), event.source(), timeNs, event.fields()),
            earlyNs,
            lateNs,
            tag));
    lastBySource.put(event.source(), stamped.getLast());
  }

  RacingShards shards(int entryEvents) {
    return new RacingShards(given.program, stamped, endNs + RUN_ON_NS, entryEvents);
  }

  List<Verdict> verdicts(RacingShards shards) {
    return shards.verdicts.stream().filter(verdict -> verdict.timeNs() <= endNs).toList();
  }

  /** Returns the events at times at which they could have happened, often at an end of a bound. */
  List<TraceEvent> someTruth(RandomGenerator random) {
    int count = stamped.size();
    long[] latestNs = new long[count];
    for (int i = count - 1; i >= 0; i--) {
      latestNs[i] = stamped.get(i).latestNs();
      for (int later = i + 1; later < count; later++) {
        if (stamped.get(i).isProvedBefore(stamped.get(later))) {
          latestNs[i] = Math.min(latestNs[i], latestNs[later] - 1);
        }
      }
    }
    List<TraceEvent> truth = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long earliestNs = stamped.get(i).earliestNs();
      for (int earlier = 0; earlier < i; earlier++) {
        if (stamped.get(earlier).isProvedBefore(stamped.get(i))) {
          earliestNs = Math.max(earliestNs, truth.get(earlier).timeNs() + 1);
        }
      }
      // Two bounds that only touch leave no doubt about the order, so the ends are left out.
      long widthNs = Math.max(0, latestNs[i] - earliestNs - 2);
      long timeNs = earliestNs + Math.clamp(random.nextLong(-widthNs, 2 * widthNs + 1), 0, widthNs);
      TraceEvent event = stamped.get(i).event();
      truth.add(
          TraceEvent.of(
              event.type(), event.source(), timeNs + Math.min(1, widthNs), event.fields()));
    }
    return truth;
  }

  @Override
  public String toString() {
    return "seed " + seed;
  }
}
