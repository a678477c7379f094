package io.slicewatch.microbench;

import static io.slicewatch.microbench.RacingPayments.SECOND;
import static io.slicewatch.microbench.RacingPayments.TICK_NS;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.RuleStats;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.engine.sieve.Sieve;
import io.slicewatch.microbench.PaymentLanes.Flaws;
import io.slicewatch.microbench.PaymentLanes.Routed;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs the same batches through shards with a sieve and shards without. It gives each one's time
 * for an event, and fails unless their verdicts, digests and counts are the same.
 *
 * <p>The arguments are a {@link Variant}, events a second, seconds to warm up, seconds to time, and
 * optionally {@code alone} to run only the sieve, as for a profile.
 */
public final class SieveComparison {
  /** Each varies the standard workload, with bounds of 1 to 4 ms. */
  enum Variant {
    STANDARD,
    /** No tags, and bounds of 50 ms. */
    UNTAGGED,
    /** Every 2 s a source is silent for a while, and once a minute one has lost events. */
    GAPS,
    /** One event in 10,000 is dropped. */
    DROPS,
    /** The rules that use {@code close} wait for 5 s in every 10. */
    LAGGING,
    /** The hot account closes as the timing starts. */
    FAN_OUT,
    /** Captures and releases name only the hold, and there is no running total. */
    HOLD_ONLY,
    /** 45 more rules on the holds. */
    FIFTY_RULES
  }

  private static final int SHARDS = 4;
  private static final int MIB = 1 << 20;

  static final String TOTAL =
      """
      rule account_within_limit per account {
        var total: int = 0
        state start {
          on hold if total + amount > 1000000000000000 set total = total + amount fail "over"
          on hold set total = total + amount
          on capture if amount > total + 3000000 set total = total - amount fail "overdrawn"
          on capture set total = total - amount }
      }
      """;

  /** One copy of every shard. */
  private final class Shards {
    final List<Engine> engines = new ArrayList<>();
    final List<Inbox> inboxes = new ArrayList<>();
    final Set<String> verdicts = new TreeSet<>();
    long cpuNs;
    long longestNs;

    Shards(boolean hasSieve) {
      for (PositionRange range : ranges) {
        Sources sources = new Sources();
        Engine engine = Engine.create(program, range, sources, each -> verdicts.add(each.toJson()));
        if (hasSieve) {
          engine.useSieve();
        }
        engines.add(engine);
        inboxes.add(new Inbox(program, sources, null));
        inboxes.getLast().onNotice(notice -> engine.apply(notice, new BitSet()));
      }
    }

    void take(List<Routed> batches, IntToLongFunction stopNs, IntToLongFunction frontierNs) {
      long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      batches.forEach(each -> inboxes.get(each.shard()).add(each.input(), 0, each.batch()));
      for (int shard = 0; shard < SHARDS; shard++) {
        Engine engine = engines.get(shard);
        for (boolean more = true; more; ) {
          long turnNs = System.nanoTime();
          more = inboxes.get(shard).advance(new EngineSink(engine), stopNs, frontierNs);
          longestNs = Math.max(longestNs, System.nanoTime() - turnNs);
        }
        inboxes.get(shard).release(engine::cutNs, Long.MAX_VALUE);
      }
      cpuNs += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
    }

    List<Object> state() {
      List<Object> state = new ArrayList<>();
      for (Engine engine : engines) {
        for (RuleStats stats : engine.stats()) {
          state.add(stats.matches() + " " + Arrays.toString(stats.byState()));
        }
        program.rules().forEach(rule -> state.add(engine.digest(rule.index())));
      }
      return state;
    }
  }

  private final Variant variant;
  private final Program program;
  private final List<PositionRange> ranges = new ArrayList<>();
  private final Flaws flaws;
  private final PaymentLanes lanes;
  private final RacingPayments payments;
  private final List<Shards> copies = new ArrayList<>();

  private SieveComparison(Variant variant, int rate, boolean isAlone) {
    String more =
        IntStream.range(31, variant == Variant.FIFTY_RULES ? 76 : 0)
            .mapToObj(TrafficMix.WITHIN_TOLERANCE::formatted)
            .collect(Collectors.joining());
    String rules =
        TrafficMix.fourRules() + TOTAL + more.replaceAll("(?<=hold|capture|release)0", "");
    if (variant == Variant.HOLD_ONLY) {
      rules = TrafficMix.fourRules().replaceAll("(capture|release)\\(account: key,", "$1(");
    }
    this.variant = variant;
    this.program =
        Program.of(List.of(AppliedRules.always(RuleSet.compile(rules)).placingByOwnKey(true)), 0);
    long width = Long.divideUnsigned(-1, SHARDS) + 1;
    for (int shard = 0; shard < SHARDS; shard++) {
      ranges.add(new PositionRange(shard * width, (shard + 1) * width - 1));
    }
    this.flaws =
        variant == Variant.UNTAGGED
            ? new Flaws(48 * MIB, 48 * MIB, false, 0)
            : new Flaws(MIB, 4 * MIB, true, variant == Variant.DROPS ? 1e-4 : 0);
    this.lanes = new PaymentLanes(program, ranges, flaws);
    this.payments = new RacingPayments(1, rate, lanes);
    copies.add(new Shards(true));
    if (!isAlone) {
      copies.add(new Shards(false));
    }
  }

  /** See the class. */
  public static void main(String[] arguments) {
    Variant variant = Variant.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    SieveComparison comparison =
        new SieveComparison(variant, Integer.parseInt(arguments[1]), arguments.length > 4);
    comparison.run(Integer.parseInt(arguments[2]));
    comparison.time(Integer.parseInt(arguments[3]));
    if (!comparison.agree()) {
      System.exit(1);
    }
  }

  private void run(int seconds) {
    for (long tick = 0; tick < seconds * SECOND / TICK_NS; tick++) {
      if (variant == Variant.GAPS && payments.nowNs % (2 * SECOND) == 0) {
        tellOfGap();
      }
      payments.tick();
      List<Routed> batches = lanes.endTick();
      copies.forEach(copy -> copy.take(batches, this::frontierNs, this::frontierNs));
    }
  }

  private void tellOfGap() {
    long atNs = payments.nowNs + TICK_NS / 3;
    List<String> types = List.of(RacingPayments.TYPES.get((int) (atNs / (2 * SECOND) % 7 % 5)));
    lanes.tell(new GapNotice.Opened(atNs, new Gap(atNs, "gone", types, atNs, Gap.Reason.SILENT)));
    boolean isEmpty = payments.nowNs % (60 * SECOND) != 0;
    lanes.tell(new GapNotice.Ended(atNs + 3 * SECOND, atNs, atNs + SECOND / 2, isEmpty));
  }

  private long frontierNs(int rule) {
    long frontierNs = payments.nowNs - PaymentLanes.TICKS_A_FRAME * TICK_NS;
    long waitedNs = frontierNs % (10 * SECOND) - 5 * SECOND;
    boolean waits = variant == Variant.LAGGING && program.rule(rule).eventNames().contains("close");
    return frontierNs - (waits ? Math.max(0, waitedNs) : 0);
  }

  private void time(int seconds) {
    long before = lanes.events;
    for (Shards copy : copies) {
      copy.cpuNs = 0;
      copy.longestNs = 0;
    }
    if (variant == Variant.FAN_OUT) {
      payments.closeHotAccount();
    }
    run(seconds);
    for (Shards copy : copies) {
      long rows = copy.engines.stream().mapToLong(Engine::rows).sum();
      System.out.printf(
          "%s: %.0f ns an event, longest pass %.0f ms, %,d instances of %.1f bytes, %,d verdicts%n",
          copy.equals(copies.getFirst()) ? "sieve" : "engine",
          (double) copy.cpuNs / (double) (lanes.events - before),
          (double) copy.longestNs / 1e6,
          rows,
          (double) copy.engines.stream().mapToLong(Engine::bytes).sum() / (double) rows,
          copy.verdicts.size());
    }
    program.rules().stream().limit(6).forEach(this::printShare);
  }

  private void printShare(RuleVersion rule) {
    double taken = 0;
    double forwarded = 0;
    for (Engine engine : copies.getFirst().engines) {
      Sieve sieve = engine.sieve();
      taken += sieve == null ? 0 : (double) sieve.taken(rule.index());
      forwarded += sieve == null ? 0 : (double) sieve.forwarded(rule.index());
    }
    System.out.printf(
        "  %s: %.3f%% forwarded%n", rule.name(), 100 * forwarded / (taken + forwarded));
  }

  /** Takes both copies to one cut, and compares them there. */
  private boolean agree() {
    long stopNs = payments.nowNs;
    for (int tick = 0; tick < 4 * PaymentLanes.TICKS_A_FRAME; tick++) {
      payments.tick();
      List<Routed> batches = lanes.endTick();
      long frontierNs = payments.nowNs - PaymentLanes.TICKS_A_FRAME * TICK_NS;
      copies.forEach(c -> c.take(batches, _ -> Math.min(stopNs, frontierNs), _ -> frontierNs));
    }
    Shards sieved = copies.getFirst();
    Shards plain = copies.getLast();
    printMissing("Only with the sieve: ", sieved, plain);
    printMissing("Only without it: ", plain, sieved);
    boolean areVerdictsSame = sieved.verdicts.equals(plain.verdicts);
    boolean isStateSame = sieved.state().equals(plain.state());
    System.out.printf("same verdicts: %b, same state: %b%n", areVerdictsSame, isStateSame);
    if (!isStateSame) {
      System.out.printf("%s%n%s%n", sieved.state(), plain.state());
    }
    return areVerdictsSame && isStateSame;
  }

  private static void printMissing(String title, Shards having, Shards lacking) {
    having.verdicts.stream()
        .filter(verdict -> !lacking.verdicts.contains(verdict))
        .limit(3)
        .forEach(verdict -> System.out.println(title + verdict));
  }
}
