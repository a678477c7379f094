package io.slicewatch.microbench;

import static io.slicewatch.microbench.RacingPayments.MS;
import static io.slicewatch.microbench.RacingPayments.SECOND;
import static io.slicewatch.microbench.RacingPayments.TICK_NS;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.order.Crowds;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.microbench.PaymentLanes.Flaws;
import io.slicewatch.microbench.PaymentLanes.Routed;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/**
 * Times what an event costs one copy of a shard in the backlog of an outage, for the range of the
 * hot account and for an ordinary one.
 *
 * <p>The arguments are the {@link Rules}, events a second, seconds, the ms by which the outage has
 * widened all bounds, the ms more of a few late bounds, and a node's memory in GiB. With no outage
 * the events come as in calm.
 */
public final class BacklogCost {
  /** Rules on the standard workload. */
  enum Rules {
    TALLYFIN,
    /** Settled holds are forgotten after 4 s, so that deadlines pass as with the state full. */
    EXPIRING,
    /** Captures and releases name only the hold, and there is no running total. */
    HOLD_ONLY,
    /** One rule that stores the times of events, of which the sieve takes no step. */
    STORED_TIMES;

    String text() {
      String four = TrafficMix.fourRules();
      return switch (this) {
        case TALLYFIN -> four + SieveComparison.TOTAL;
        case EXPIRING -> TALLYFIN.text().replace("after 3m", "after 4s");
        case HOLD_ONLY -> four.replaceAll("(capture|release)\\(account: key,", "$1(");
        case STORED_TIMES ->
            four.substring(0, four.indexOf("rule "))
                + "rule held_once per hold { expect hold or capture at most 2 times in any 5s }";
      };
    }
  }

  /** The batches that let a shard's frontier move to a time. */
  private record Arrival(List<Routed> batches, long frontierNs) {}

  private static final List<String> RANGES = List.of("hot", "ordinary");
  private static final int ROUNDS = 3;
  private static final int COPIES_ON_A_NODE = 3;
  private static final long TURN_NS = 500 * MS;

  private final Program program;
  private final List<PositionRange> ranges;
  private final List<Arrival> arrivals = new ArrayList<>();
  private final long memoryBytes;
  private boolean isBacklog;

  private BacklogCost(Rules rules, long memoryBytes) {
    RuleSet compiled = RuleSet.compile(rules.text());
    this.program = Program.of(List.of(AppliedRules.always(compiled).placingByOwnKey(true)), 0);
    this.memoryBytes = memoryBytes;
    byte[] key = PaymentLanes.hotAccount();
    long hot = program.hashKey(key, 0, key.length) >>> 59 << 59;
    long other = hot < 0 ? 0 : Long.MIN_VALUE;
    this.ranges =
        List.of(
            new PositionRange(hot, hot + (1L << 59) - 1),
            new PositionRange(other, other + (3L << 60) - 1));
  }

  /** See the class. */
  public static void main(String[] arguments) {
    Rules rules = Rules.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    int[] numbers = List.of(arguments).stream().skip(1).mapToInt(Integer::parseInt).toArray();
    BacklogCost cost = new BacklogCost(rules, (long) numbers[4] << 30);
    cost.isBacklog = numbers[2] > 0;
    cost.generate(numbers[0], numbers[1], (int) (numbers[2] * MS), (int) (numbers[3] * MS));
    for (int round = 0; round < ROUNDS; round++) {
      for (int shard = 0; shard < RANGES.size(); shard++) {
        cost.time(shard);
      }
    }
  }

  private void generate(int rate, int seconds, int driftNs, int outlierNs) {
    Flaws flaws = new Flaws(1 << 20, 4 << 20, true, 0);
    PaymentLanes lanes =
        driftNs == 0
            ? new PaymentLanes(program, ranges, flaws)
            : PaymentLanes.afterOutage(program, ranges, flaws, driftNs, outlierNs);
    int ticksAFrame = driftNs == 0 ? PaymentLanes.TICKS_A_FRAME : PaymentLanes.TICKS_A_BLOCK;
    RacingPayments payments = new RacingPayments(1, rate, lanes);
    List<Routed> batches = new ArrayList<>();
    for (long tick = 1; tick <= seconds * SECOND / TICK_NS; tick++) {
      payments.tick();
      batches.addAll(lanes.endTick());
      if (driftNs == 0 || tick % ticksAFrame == 0) {
        arrivals.add(new Arrival(batches, payments.nowNs - ticksAFrame * TICK_NS - driftNs));
        batches = new ArrayList<>();
      }
    }
  }

  /** Times the second half of the events. */
  private void time(int shard) {
    Sources sources = new Sources();
    Set<String> verdicts = new TreeSet<>();
    try (Engine engine =
        Engine.create(program, ranges.get(shard), sources, each -> verdicts.add(each.toJson()))) {
      engine.useSieve();
      Inbox inbox = new Inbox(program, sources, null);
      inbox.limitCrowds(memoryBytes / 32 * 3, COPIES_ON_A_NODE);
      EngineSink sink = new EngineSink(engine, new Crowds(), isBacklog);
      long cpuNs = 0;
      long events = 0;
      for (int i = 0; i < arrivals.size(); i++) {
        if (i == arrivals.size() / 2) {
          cpuNs = cpuNs();
          events = 0;
        }
        for (Routed routed : arrivals.get(i).batches) {
          events += routed.shard() == shard ? inbox.add(routed.input(), 0, routed.batch()) : 0;
        }
        work(inbox, sink, arrivals.get(i).frontierNs);
      }
      System.out.printf(
          "%s: %.0f ns an event, %,d verdicts, %d of them crowded%n",
          RANGES.get(shard),
          (double) (cpuNs() - cpuNs) / (double) events,
          verdicts.size(),
          verdicts.stream().filter(verdict -> verdict.contains("crowded")).count());
    }
  }

  /** Takes turns as a copy on a node does, with the share of memory that it has when it is late. */
  private void work(Inbox inbox, EngineSink sink, long frontierNs) {
    long shareBytes = memoryBytes / 128 * 3 / COPIES_ON_A_NODE;
    for (long before = 0, after = 1; before != after; after = sumOfCuts(sink)) {
      before = sumOfCuts(sink);
      long nextNs = Math.min(frontierNs, Math.max(0, sink.cutNs(0)) + TURN_NS);
      long stepNs = Math.clamp(6 * (nextNs - inbox.lookBackNs(nextNs)), TURN_NS, 4 * TURN_NS);
      inbox.advance(
          sink,
          rule ->
              Math.min(frontierNs, Math.max(sink.cutNs(rule), frontierNs - 9 * SECOND) + stepNs),
          _ -> frontierNs);
      inbox.release(sink::cutNs, shareBytes);
    }
  }

  private long sumOfCuts(EngineSink sink) {
    return program.rules().stream().mapToLong(rule -> sink.cutNs(rule.index())).sum();
  }

  private static long cpuNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
