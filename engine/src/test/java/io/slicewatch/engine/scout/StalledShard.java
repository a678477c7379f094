package io.slicewatch.engine.scout;

import io.slicewatch.engine.Engine;
import io.slicewatch.engine.Input;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.Router;
import io.slicewatch.engine.order.SourceNames;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.rules.program.EventType;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** An inbox, an engine and a scout, run as a shard runs them. */
final class StalledShard implements AutoCloseable {
  final List<Verdict> exact = new ArrayList<>();
  final List<Verdict> early = new ArrayList<>();
  final Scout scout;
  long maxBytes = Long.MAX_VALUE;
  private final Program program;
  private final Engine engine;
  private final Inbox inbox;
  private final Router router;
  private final SourceNames names = new SourceNames();
  private final List<String> sources = new ArrayList<>();
  private long offset;

  StalledShard(Program program, PositionRange range, long patienceNs) {
    Sources table = new Sources();
    this.program = program;
    this.engine = Engine.create(program, range, table, exact::add);
    this.inbox = new Inbox(program, table, null);
    this.router = new Router(program, List.of(range), names);
    this.scout = new Scout(engine, early::add, patienceNs);
    inbox.setLatecomers(scout);
  }

  void deliver(List<? extends Input> inputs) {
    for (Input input : inputs) {
      switch (input) {
        case Input.Notice news -> router.route(news.notice());
        case Input.Event event ->
            program.typesNamed(event.event().type()).forEach(type -> route(event, type));
      }
    }
    byte[] batch = router.take(0);
    router.clear();
    if (batch != null) {
      inbox.add(0, offset++, batch);
    }
  }

  private void route(Input.Event input, EventType type) {
    String source = input.event().source();
    if (!sources.contains(source)) {
      names.put(sources.size(), source, 0);
      sources.add(source);
    }
    byte[] fields = input.event().encode(type.schema(), input.flags() != 0);
    router.route(
        type.index(),
        input.flags(),
        input.placeNs(),
        input.event().timeNs(),
        sources.indexOf(source),
        input.sequence(),
        fields,
        0,
        fields.length,
        -1);
  }

  /** Runs the engine for at most {@code stepNs} of event time, and the scout as far as it goes. */
  void turn(long commonNs, Map<String, Long> overdue, long stepNs) {
    inbox.advance(
        TraceSink.of(engine),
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
      more = scout.advance(inbox, commonNs, overdue, maxBytes);
    }
    inbox.release(engine::cutNs, Long.MAX_VALUE);
  }

  @Override
  public void close() {
    engine.close();
  }
}
