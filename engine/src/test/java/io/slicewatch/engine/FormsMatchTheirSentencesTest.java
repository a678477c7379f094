package io.slicewatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares the engine with the table of one-line forms in docs/rules.md. Each sentence is written
 * out here as a search of the trace, with no states and no use of the compiler. The parts of a
 * sentence are drawn from few events, so that one event often plays several.
 */
class FormsMatchTheirSentencesTest {
  private static final long SECOND = 1_000_000_000L;
  private static final long END = 1_000;
  private static final long FOR_EVER = 1_000_000;
  private static final List<String> TYPES = List.of("a", "b", "c", "d");

  /** An A, a B or a C of a sentence. */
  private record Part(List<String> types, boolean hasIf, long least) implements Predicate<Event> {
    static final Part NONE = new Part(List.of(), false, 0);

    @Override
    public boolean test(Event event) {
      return types.contains(event.type) && (!hasIf || event.n >= least);
    }

    @Override
    public String toString() {
      return String.join(" or ", types) + (hasIf ? " if n >= " + least : "");
    }
  }

  /** An event of the parent, or with a child's number of that child. Times are in seconds. */
  private record Event(String type, long time, long n, int child) {
    /** One of six texts, of which one is empty. */
    String word() {
      return "w".repeat((int) n + 3 * child);
    }
  }

  private SplittableRandom random = new SplittableRandom(0);
  private List<Event> trace = List.of();

  @Test
  void followedBy() {
    forEachSeed(() -> {
      Part a = part();
      Part b = part();
      long within = duration();
      List<Long> failures = new ArrayList<>();
      for (int i = first(0, a); i < trace.size(); ) {
        long deadline = time(i) + within;
        int answer = first(i + 1, b.or(event -> event.time > deadline));
        if (time(answer) > deadline) {
          failures.add(deadline);
        }
        i = first(answer, a);
      }
      check("%s followed by %s within %ds".formatted(a, b, within), failures);
    });
  }

  @Test
  void followedByOneOfTwo() {
    forEachSeed(() -> {
      Part a = part();
      int type = random.nextInt(TYPES.size());
      Part either =
          new Part(List.of(TYPES.get(type), TYPES.get((type + 1) % 4)), random.nextBoolean(), 1);
      long within = duration();
      long memory = optionalDuration();
      List<Long> failures = new ArrayList<>();
      for (int i = first(0, a); i < trace.size(); ) {
        long deadline = time(i) + within;
        int outcome = first(i + 1, either.or(event -> event.time > deadline));
        i = first(outcome, a);
        if (time(outcome) > deadline) {
          failures.add(deadline);
          continue;
        }
        String came = trace.get(outcome).type;
        int other = first(outcome, either.and(event -> !event.type.equals(came)));
        if (other < trace.size() && other <= i && time(other) <= time(outcome) + memory) {
          failures.add(time(other));
        }
      }
      String sentence = "%s followed by %s within %ds, never both".formatted(a, either, within);
      check(sentence + clause("for", memory), failures);
    });
  }

  @Test
  void neverBoth() {
    forEachSeed(() -> {
      Part a = new Part(part().types, false, 0);
      Part b = part();
      long within = optionalDuration();
      check(
          "never both %s and %s%s".formatted(a, b, clause("within", within)),
          timesOf(i -> {
            int last = last(i, a.or(b));
            return isRecent(last, i, within)
                && ((is(a, last) && is(b, i)) || (is(b, last) && is(a, i)));
          }));
    });
  }

  @Test
  void onlyAfter() {
    forEachSeed(() -> {
      Part b = part();
      Part a = part();
      Part c = random.nextBoolean() ? part() : Part.NONE;
      long within = optionalDuration();
      check(
          "%s only after %s%s%s".formatted(b, a, clause("within", within), until(c)),
          timesOf(i -> is(b, i) && !isRunning(i, a, c, within)));
    });
  }

  @Test
  void noneAfter() {
    forEachSeed(() -> {
      Part b = part();
      Part a = part();
      Part c = random.nextBoolean() ? part() : Part.NONE;
      long lasting = optionalDuration();
      check(
          "no %s after %s%s%s".formatted(b, a, until(c), clause("for", lasting)),
          timesOf(i -> is(b, i) && isRunning(i, a, c, lasting)));
    });
  }

  @Test
  void atMost() {
    forEachSeed(() -> {
      Part a = part();
      int limit = random.nextInt(1, 5);
      long window = optionalDuration();
      String times = limit == 1 ? "once" : limit + " times";
      check(
          "%s at most %s%s".formatted(a, times, clause("in any", window)),
          timesOf(i ->
              is(a, i)
                  && IntStream.rangeClosed(0, i)
                          .filter(j -> is(a, j) && isRecent(j, i, window))
                          .count()
                      > limit));
    });
  }

  @Test
  void atMostDistinct() {
    forEachSeed(() -> {
      Part a = part();
      int limit = random.nextInt(1, 5);
      long window = random.nextBoolean() ? optionalDuration() : 3 * duration();
      check(
          "%s at most %d distinct word%s".formatted(a, limit, clause("in any", window)),
          timesOf(i ->
              is(a, i)
                  && IntStream.rangeClosed(0, i)
                          .filter(j -> is(a, j) && isRecent(j, i, window))
                          .mapToObj(j -> trace.get(j).word())
                          .distinct()
                          .count()
                      > limit));
    });
  }

  @Test
  void every() {
    forEachSeed(() -> {
      Part a = part();
      Part b = random.nextBoolean() ? part() : a;
      Part c = random.nextBoolean() ? part() : Part.NONE;
      long period = duration();
      List<Long> failures = new ArrayList<>();
      for (int i = first(0, starts(b, c)); i < trace.size(); ) {
        long deadline = time(i) + period;
        int next = first(i + 1, a.or(c).or(event -> event.time > deadline));
        if (time(next) > deadline) {
          failures.add(deadline);
          i = first(next, starts(b, c));
        } else {
          i = is(c, next) ? first(next + 1, starts(b, c)) : next;
        }
      }
      String from = b.equals(a) ? "" : " from " + b;
      check("%s every %ds%s%s".formatted(a, period, from, until(c)), failures);
    });
  }

  /** A binding's verdicts follow from its own events and its parent's. */
  @Test
  void untilEndsThingsForOneChildAlone() {
    String events =
        """
        event a(k: key, n: int) event b(k: key, child: key, n: int)
        event c(k: key, child: key, n: int) event d(k: key, n: int)
        """;
    forEachSeed(() -> {
      Part a = new Part(List.of("a"), random.nextBoolean(), 1);
      Part b = new Part(List.of("b"), false, 0);
      Part c = new Part(List.of("c", "d"), random.nextBoolean(), 1);
      long lasting = optionalDuration();
      boolean forbids = random.nextBoolean();
      String sentence =
          forbids
              ? "no b after %s%s%s".formatted(a, until(c), clause("for", lasting))
              : "b only after %s%s%s".formatted(a, clause("within", lasting), until(c));
      List<Verdict> verdicts = run(events + "rule r per k, child { expect " + sentence + " }");
      List<Event> whole = trace;
      for (String child : List.of("0", "1")) {
        trace =
            whole.stream()
                .filter(event -> "ad".contains(event.type) || child.equals("" + event.child))
                .toList();
        assertThat(verdicts)
            .filteredOn(verdict -> child.equals(verdict.binding().get("child")))
            .extracting(verdict -> verdict.timeNs() / SECOND)
            .as("%s on %s", sentence, trace)
            .isEqualTo(timesOf(i -> is(b, i) && isRunning(i, a, c, lasting) == forbids));
      }
    });
  }

  /** Whether the last A before an event is recent enough, with no C since. */
  private boolean isRunning(int event, Part a, Part c, long lasting) {
    int last = last(event, a.or(c));
    if (!isRecent(last, event, lasting)) {
      return false;
    }
    return is(starts(a, c), last) && !(is(c, last) && isRunning(last, a, c, lasting));
  }

  /** An event that the {@code if} of a C picks starts nothing. */
  private static Predicate<Event> starts(Part a, Part c) {
    return c.hasIf ? a.and(c.negate()) : a;
  }

  private boolean is(Predicate<Event> part, int event) {
    return part.test(trace.get(event));
  }

  private boolean isRecent(int earlier, int event, long duration) {
    return earlier >= 0 && time(event) - time(earlier) <= duration;
  }

  /** The first such event from an index on, or the trace's size. */
  private int first(int from, Predicate<Event> part) {
    return IntStream.range(from, trace.size()).filter(i -> is(part, i)).min().orElse(trace.size());
  }

  /** The last such event before an index, or -1. */
  private int last(int before, Predicate<Event> part) {
    return IntStream.range(0, before).filter(i -> is(part, i)).max().orElse(-1);
  }

  private long time(int event) {
    return event < trace.size() ? trace.get(event).time : Long.MAX_VALUE;
  }

  private List<Long> timesOf(IntPredicate fails) {
    return IntStream.range(0, trace.size()).filter(fails).mapToObj(this::time).toList();
  }

  private Part part() {
    List<String> types =
        random.ints(random.nextInt(1, 3), 0, TYPES.size()).distinct().mapToObj(TYPES::get).toList();
    return new Part(types, random.nextInt(3) == 0, random.nextInt(1, 3));
  }

  private long duration() {
    return random.nextInt(1, 9);
  }

  private long optionalDuration() {
    return random.nextInt(3) == 0 ? FOR_EVER : duration();
  }

  private static String clause(String words, long duration) {
    return duration == FOR_EVER ? "" : " " + words + " " + duration + "s";
  }

  private static String until(Part c) {
    return c.types.isEmpty() ? "" : " until " + c;
  }

  private void forEachSeed(Runnable test) {
    RandomCase.seeds(300)
        .forEach(seed -> {
          random = new SplittableRandom(seed);
          trace = new ArrayList<>();
          for (long time = 1; trace.size() < 40; time += random.nextInt(4)) {
            String type = TYPES.get(random.nextInt(TYPES.size()));
            trace.add(new Event(type, time, random.nextInt(3), random.nextInt(2)));
          }
          test.run();
        });
  }

  private void check(String sentence, List<Long> failures) {
    StringBuilder rules = new StringBuilder("rule r per k { expect " + sentence + " }");
    TYPES.forEach(
        type -> rules.append(" event ").append(type).append("(k: key, n: int, word: text)"));
    List<Verdict> verdicts = run(rules.toString());
    assertThat(verdicts).allMatch(Verdict::isViolation);
    assertThat(verdicts.stream().map(verdict -> verdict.timeNs() / SECOND).toList())
        .as("%s on %s", sentence, trace)
        .isEqualTo(failures);
  }

  private List<Verdict> run(String rules) {
    List<TraceEvent> events = new ArrayList<>();
    for (Event event : trace) {
      Map<String, Object> fields =
          Map.of("k", "k", "child", "" + event.child, "n", event.n, "word", event.word());
      events.add(TraceEvent.of(event.type, "app", event.time * SECOND, fields));
    }
    return Fleet.plain(Program.of(RuleSet.compile(rules)))
        .run(Input.accepted(events), END * SECOND);
  }
}
