package io.slicewatch.cluster.kept;

/** Runs rules on a {@link Playback}, in an engine of its own whose verdicts go to no log. */
public final class Backtest implements Playback.Audience {
  /** A newcomer's late event can withdraw any of this many latest violations. */
  private static final int MOST_REMEMBERED = 200_000;

  private final RuleSet rules;
  private final VerdictSink sink;
  private final Deque<byte[]> violations = new ArrayDeque<>();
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
  public TraceSink begin(Program program, Sources sources) {
    Engine started = Engine.create(program, PositionRange.ALL, sources, verdict -> report(program, verdict));
    started.useSieve();
    started.gaps().onLateNews(lateNews::add);
    engine = started;
    return TraceSink.of(started);
  }

  @Override
  public void end() {
    try (Engine ended = Objects.requireNonNull(engine)) {
      withdraw(ended.program());
      violations.clear();
    }
  }

  private void report(Program program, Verdict verdict) {
    sink.accept(verdict);
    if (verdict.isViolation()) {
      violations.add(verdict.toBytes());
    }
    if (violations.size() >= 2 * MOST_REMEMBERED) {
      withdraw(program);
      while (violations.size() > MOST_REMEMBERED) {
        violations.remove();
      }
    }
  }

  private void withdraw(Program program) {
    if (!lateNews.isEmpty()) {
      Withdrawer withdrawer = new Withdrawer(program, PositionRange.ALL, List.copyOf(lateNews));
      violations.removeIf(bytes -> {
        List<Verdict> instead = withdrawer.review(Verdict.fromBytes(bytes));
        instead.forEach(sink::accept);
        return !instead.isEmpty();
      });
      lateNews.clear();
    }
  }
}
