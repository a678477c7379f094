package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.clock.CalendarSkew;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.gaps.LateNews;
import io.slicewatch.engine.gaps.Skews;
import io.slicewatch.engine.gaps.Withdrawer;
import io.slicewatch.engine.lookups.Lookups;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs rules on a {@link Playback}, in an engine of its own whose verdicts go to no log. */
public final class Backtest implements Playback.Audience {
  /** A newcomer's late event can withdraw any of this many latest failures. */
  private static final int MOST_REMEMBERED = 200_000;

  private final RuleSet rules;
  private final VerdictSink sink;
  private final Deque<byte[]> failures = new ArrayDeque<>();
  private final Set<LateNews> lateNews = new LinkedHashSet<>();
  private @Nullable Engine engine;

  public Backtest(RuleSet rules, VerdictSink sink) {
    this.rules = rules;
    this.sink = sink;
  }

  @Override
  public RuleSet rules() {
    return rules;
  }

  @Override
  public TraceSink begin(Program program, Sources sources, long untilNs) {
    Skews skews = new Skews();
    VerdictSink judged =
        verdict -> {
          if (verdict.timeNs() <= untilNs) {
            report(program, CalendarSkew.judge(verdict, program, skews));
          }
        };
    Engine started = Engine.create(program, PositionRange.ALL, sources, judged);
    started.gaps().keepSkewsIn(skews);
    started.gaps().keepPasts();
    if (engine != null) {
      started.gaps().notePastsPartlyJudged();
    }
    started.useSieve();
    started.gaps().onLateNews(lateNews::add);
    engine = started;
    return new EngineSink(started);
  }

  @Override
  public void end() {
    try (Engine ended = Objects.requireNonNull(engine)) {
      withdraw(ended.program());
      failures.clear();
    }
  }

  private void report(Program program, Verdict verdict) {
    sink.accept(verdict);
    if (verdict.isViolation() || verdict.suspect()) {
      failures.add(verdict.toBytes());
    }
    if (failures.size() >= 2 * MOST_REMEMBERED) {
      withdraw(program);
      while (failures.size() > MOST_REMEMBERED) {
        failures.remove();
      }
    }
  }

  private void withdraw(Program program) {
    if (!lateNews.isEmpty()) {
      Withdrawer withdrawer =
          new Withdrawer(program, PositionRange.ALL, List.copyOf(lateNews), Lookups::couldSpare);
      failures.removeIf(bytes -> {
        List<Verdict> instead = withdrawer.review(Verdict.fromBytes(bytes));
        instead.forEach(sink::accept);
        return !instead.isEmpty();
      });
      lateNews.clear();
    }
  }
}
