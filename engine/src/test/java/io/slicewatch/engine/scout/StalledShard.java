package io.slicewatch.engine.scout;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.InboxFeed;
import io.slicewatch.engine.Input;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdict.Kind;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** An inbox, an engine and a scout, run as a shard runs them. */
final class StalledShard implements AutoCloseable {
  final List<Verdict> exact = new ArrayList<>();
  final List<Verdict> early = new ArrayList<>();
  final Scout scout;
  long maxBytes = Long.MAX_VALUE;
  private final Program program;
  final Engine engine;
  private final InboxFeed feed;
  long lentBytes;
  private long offset;

  StalledShard(Program program, PositionRange range, long patienceNs) {
    EngineDriver driver = new EngineDriver(program, range, exact::add);
    this.program = program;
    this.engine = driver.engine;
    this.feed = new InboxFeed(driver);
    this.scout =
        new Scout(engine, early::add, patienceNs, change -> (lentBytes += change) <= maxBytes);
    feed.inbox.setLatecomers(scout);
  }

  void deliver(List<? extends Input> inputs) {
    for (Input input : inputs) {
      switch (input) {
        case Input.Notice news -> feed.router.route(news.notice());
        case Input.Event(TraceEvent event, long sequence, int flags, long placeNs) ->
            feed.route(event, sequence, flags, placeNs, event.timeNs());
      }
    }
    feed.deliver(offset++);
  }

  /** Runs the engine for at most {@code stepNs} of event time, and the scout as far as it goes. */
  void turn(long commonNs, Map<String, Long> overdue, long stepNs) {
    feed.inbox.advance(
        new EngineSink(engine),
        rule -> {
          long cutNs = engine.cutNs(rule);
          long frontierNs = cutNs < 0 || stepNs > commonNs - cutNs ? commonNs : cutNs + stepNs;
          for (String type : program.rule(rule).eventNames()) {
            frontierNs = Math.min(frontierNs, overdue.getOrDefault(type, commonNs));
          }
          return frontierNs;
        });
    boolean more = true;
    while (more) {
      more = scout.advance(feed.inbox, commonNs, overdue);
    }
    feed.inbox.release(engine::cutNs, Long.MAX_VALUE);
  }

  /** Returns the IDs that the steps reported early would have had as inconclusive verdicts. */
  Set<VerdictId> idsIfInconclusive(List<Input.Event> events) {
    Set<VerdictId> ids = new HashSet<>();
    for (Verdict verdict : early) {
      RuleVersion rule = program.rulesNamed(verdict.rule().name()).getFirst();
      Binding binding = Binding.of(rule, verdict.binding());
      List<Function<Kind, VerdictId>> steps = new ArrayList<>();
      steps.add(kind -> Verdicts.id(kind, binding, rule, verdict.timeNs()));
      for (Input.Event event : events) {
        if (event.placeNs() == verdict.timeNs()) {
          EventBlock block = new EventBlock(1);
          int source = engine.sources().intern(event.event().source(), 0);
          block.add(0, event.placeNs(), source, event.sequence(), new byte[0], 0);
          for (Route route : rule.routes()) {
            steps.add(kind -> Verdicts.id(kind, binding, route, engine.sources(), block, 0));
          }
        }
      }
      steps.removeIf(step -> !step.apply(Kind.VIOLATION).equals(verdict.id()));
      ids.add(steps.getFirst().apply(Kind.INCONCLUSIVE));
    }
    return ids;
  }

  @Override
  public void close() {
    scout.close();
    engine.close();
  }
}
