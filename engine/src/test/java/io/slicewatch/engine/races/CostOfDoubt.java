package io.slicewatch.engine.races;

import static io.slicewatch.engine.RandomCase.START_NS;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.InboxFeed;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.judge.Fact;
import io.slicewatch.engine.judge.KeyHistory;
import io.slicewatch.engine.judge.Machine;
import io.slicewatch.engine.judge.Outlook;
import io.slicewatch.engine.judge.Range;
import io.slicewatch.engine.judge.Unknown;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.reference.UncertainSlice;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Program;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Prints what some {@link Stories}, given by name, cost the engine and the one judge, with and
 * without a gap.
 */
public final class CostOfDoubt {
  private static final long SECOND_NS = 1_000_000_000;
  private static final int SECONDS = Integer.getInteger("seconds", 10);
  private static final int EVENTS = Integer.getInteger("events", 400_000);
  private static final long TICK_NS = SECOND_NS / 10;

  private enum Doubt {
    NONE,
    PAST,
    OPEN
  }

  private final Stories stories;
  private final RuleSet rules;
  private final List<Stamped> events;
  private final Doubt doubt;
  private final List<String> types;
  private final Range gap;

  private CostOfDoubt(Stories stories, List<Stamped> events, Doubt doubt) {
    this.stories = stories;
    this.rules = RuleSet.compile(stories.rules);
    this.events = events;
    this.doubt = doubt;
    this.types =
        rules.rules().stream().flatMap(rule -> rule.eventNames().stream()).distinct().toList();
    this.gap =
        new Range(
            START_NS - 600 * SECOND_NS,
            doubt == Doubt.OPEN ? START_NS + 86_400 * SECOND_NS : START_NS - SECOND_NS);
  }

  public static void main(String[] args) {
    for (String name : args) {
      Stories stories = Stories.valueOf(name);
      List<Stamped> events = stories.events(EVENTS, SECONDS * SECOND_NS, System.nanoTime());
      List<CostOfDoubt> costs =
          Arrays.stream(Doubt.values())
              .map(doubt -> new CostOfDoubt(stories, events, doubt))
              .toList();
      // The first round warms the code up.
      costs.forEach(CostOfDoubt::figures);
      costs.forEach(cost -> System.out.println(cost.figures() + " | " + cost.rowsAlone()));
    }
  }

  private String figures() {
    return "%-10s %-4s %s | %s".formatted(stories, doubt, engine(), wholeHistories());
  }

  private static long cpuNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private String engine() {
    long[] verdicts = {0};
    Program program = Program.of(rules);
    try (EngineDriver driver = new EngineDriver(program, PositionRange.ALL, _ -> verdicts[0]++)) {
      Engine engine = driver.engine;
      engine.useSieve();
      InboxFeed feed = new InboxFeed(driver);
      events.stream()
          .map(each -> each.event().source())
          .distinct()
          .forEach(name -> feed.addSource(name, Stamped.incarnationOf(name)));
      feed.inbox.onNotice(notice -> engine.apply(notice, new BitSet()));
      Gap told = new Gap(1, "gone", types, gap.low(), Gap.Reason.DIED);
      if (doubt != Doubt.NONE) {
        feed.router.route(new GapNotice.Stretch(gap.low(), told, gap.high()));
      }
      long spentNs = 0;
      int next = 0;
      long mostDoubtBytes = 0;
      for (int tick = 1; next < events.size(); tick++) {
        long frontierNs = START_NS + tick * TICK_NS;
        for (; next < events.size() && events.get(next).earliestNs() <= frontierNs; next++) {
          Stamped event = events.get(next);
          feed.router.setTiming(event.earlyNs(), event.lateNs(), event.tagNs());
          feed.router.setTagGiver(event.after().giver());
          feed.route(event.event(), next, 0, event.timeNs(), 0);
        }
        feed.deliver(tick);
        long beforeNs = cpuNs();
        for (List<Long> cutsNs = List.of(); !cutsNs.equals(cutsNs(engine)); ) {
          cutsNs = cutsNs(engine);
          feed.inbox.advance(new EngineSink(engine), _ -> frontierNs, _ -> frontierNs);
          feed.inbox.release(engine::cutNs, Long.MAX_VALUE);
        }
        spentNs += cpuNs() - beforeNs;
        mostDoubtBytes = Math.max(mostDoubtBytes, engine.gaps().bytes() + engine.races().bytes());
      }
      return "engine %5d ns, doubt %4d B/key, %6d verdicts"
          .formatted(
              spentNs / events.size(),
              mostDoubtBytes / slices(rules.rules().getFirst()).size(),
              verdicts[0]);
    }
  }

  private List<Long> cutsNs(Engine engine) {
    return IntStream.range(0, rules.rules().size()).mapToObj(engine::cutNs).toList();
  }

  private Map<Map<String, String>, List<Stamped>> slices(Rule rule) {
    Map<Map<String, String>, List<Stamped>> slices = new HashMap<>();
    for (Stamped event : events) {
      if (rule.eventNames().contains(event.event().type())) {
        Map<String, String> binding = new HashMap<>();
        rule.parameters().forEach(name -> binding.put(name, (String) event.event().field(name)));
        slices.computeIfAbsent(binding, _ -> new ArrayList<>()).add(event);
      }
    }
    return slices;
  }

  /** The rules that some event of the traffic can change. */
  private List<Rule> changedRules() {
    return rules.rules().stream()
        .filter(rule ->
            rule.openingTriggers().stream().anyMatch(each -> stories.types.contains(each.event())))
        .toList();
  }

  /**
   * Folds each key's steps at once, with no map and no encoding, which is the least that it costs.
   */
  private String wholeHistories() {
    long spentNs = 0;
    long moves = 0;
    long bytes = 0;
    long keys = 0;
    for (Rule rule : changedRules()) {
      Machine machine = new Machine(rule, rule.fullMask(), Map.of(), true);
      long triggers = Arrays.stream(machine.triggersOf(types)).mapToLong(each -> 1L << each).sum();
      List<Unknown> gaps =
          doubt == Doubt.NONE ? List.of() : List.of(new Unknown(triggers, gap, true));
      Outlook unseen =
          new KeyHistory(Outlook.unseen(machine, gap.low())).at(gaps, START_NS - SECOND_NS / 2);
      List<List<Fact>> slices =
          slices(rule).values().stream()
              .map(slice -> slice.stream().map(event -> fact(machine, event)).toList())
              .toList();
      long beforeNs = cpuNs();
      for (List<Fact> slice : slices) {
        KeyHistory history = new KeyHistory(unseen);
        for (int i = 0; i < slice.size(); i++) {
          history.add(slice.get(i));
          if (i % 1024 == 1023) {
            history.fold(gaps, slice.get(i).time().low());
          }
        }
        history.fold(gaps, Long.MAX_VALUE);
        moves += history.moves();
        bytes += history.summaryBytes();
      }
      spentNs += cpuNs() - beforeNs;
      keys = Math.max(keys, slices.size());
    }
    return "whole %5d ns, %5.1f moves, summary %4d B/key"
        .formatted(spentNs / events.size(), 1.0 * moves / events.size(), bytes / keys);
  }

  private static Fact fact(Machine machine, Stamped event) {
    Fact.Choice fields =
        new Fact.Choice(machine.fields(field -> event.event().fields().get(field.name())), false);
    return new Fact(
        machine.triggersOf(List.of(event.event().type())),
        List.of(fields),
        false,
        event.timeNs(),
        UncertainTrace.time(event),
        event.incarnation(),
        event.after().giver(),
        event.tagNs());
  }

  /** Of a sample of the keys with few events, the share that needs more than its row. */
  private String rowsAlone() {
    StringBuilder text = new StringBuilder("rows: with a history");
    for (Rule rule : changedRules()) {
      int keys = 0;
      int withHistory = 0;
      int questions = 0;
      List<UncertainSlice.Gap> gaps =
          doubt == Doubt.NONE
              ? List.of()
              : List.of(new UncertainSlice.Gap(types, gap.low(), gap.high()));
      for (var slice : slices(rule).entrySet()) {
        if (keys < 300 && slice.getValue().size() < 30) {
          UncertainTrace trace =
              new UncertainTrace(
                  rules,
                  rule,
                  Map.of(),
                  slice.getValue(),
                  Set.of(),
                  gaps,
                  START_NS + 600 * SECOND_NS);
          RowMemory memory = new RowMemory(new JudgedSlice(trace, slice.getKey(), false));
          keys++;
          withHistory += memory.stepsWithoutHistory() < 0 ? 0 : 1;
          questions += memory.questions;
        }
      }
      text.append(
          keys == 0
              ? ""
              : " %d%% (%.1f asked)".formatted(100 * withHistory / keys, 1.0 * questions / keys));
    }
    return text.toString();
  }
}
