package io.slicewatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A one-line rule's duration is lengthened, shortened and rolled back, a dozen times. Each
 * violation must be true by the plain words of the text in force, or if it says so, of an earlier
 * one. No machine is run to find that out.
 */
class ChainsOfEditsTest {
  private static final long MS = 1_000_000;
  private static final int EVENTS = 200;
  private static final int EDITS = 12;

  enum Form {
    FOLLOWED("a followed by b within"),
    EVERY("a every"),
    NONE_AFTER("no b after a for"),
    ONLY_AFTER("b only after a within"),
    AT_MOST("a at most 2 times in any");

    private final String words;

    Form(String words) {
      this.words = words;
    }

    RuleSet rule(long durationNs) {
      return RuleSet.compile(
          "event a(k: key) event b(k: key) rule r per k { expect %s %dms }"
              .formatted(words, durationNs / MS));
    }

    /** Takes the type of each of a key's events, by time. */
    boolean isBroken(NavigableMap<Long, String> events, long nowNs, long durationNs) {
      boolean beganThen = "a".equals(events.get(nowNs - durationNs));
      List<String> since =
          List.copyOf(events.subMap(nowNs - durationNs, false, nowNs, true).values());
      return switch (this) {
        case FOLLOWED -> beganThen && !since.contains("b");
        case EVERY -> beganThen && !since.contains("a");
        case NONE_AFTER -> "b".equals(events.get(nowNs)) && since.contains("a");
        case ONLY_AFTER -> "b".equals(events.get(nowNs)) && !since.contains("a");
        case AT_MOST ->
            "a".equals(events.get(nowNs)) && since.stream().filter("a"::equals).count() > 2;
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyViolationIsTrueOfItsText(Form form) {
    assertThat(RandomCase.seeds(60).mapToLong(seed -> checkedViolations(form, seed)).sum())
        .isGreaterThan(200);
  }

  private static long checkedViolations(Form form, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long tickNs = random.nextBoolean() ? MS : 1000 * MS;
    List<TraceEvent> trace = new ArrayList<>();
    for (int i = 0; i < EVENTS; i++) {
      // No two events are a whole number of milliseconds apart, so none meets a deadline.
      long timeNs = RandomCase.START_NS + i * tickNs + i + 1;
      trace.add(
          TraceEvent.of(
              random.nextInt(3) == 0 ? "b" : "a",
              "app",
              timeNs,
              Map.of("k", "k" + random.nextInt(4))));
    }
    NavigableMap<Long, Long> durationsNs = new TreeMap<>(Map.of(Long.MIN_VALUE, 6 * tickNs));
    List<AppliedRules> history =
        new ArrayList<>(List.of(AppliedRules.always(form.rule(6 * tickNs))));
    for (int tick : random.ints(EDITS, 0, EVENTS).sorted().distinct().toArray()) {
      long editNs = RandomCase.START_NS + tick * tickNs;
      long durationNs = 3 * tickNs * random.nextInt(1, 6);
      durationsNs.put(editNs, durationNs);
      history.add(new AppliedRules(form.rule(durationNs), editNs, Set.of("a", "b")).lengthening());
    }
    List<Verdict> violations =
        Fleet.plain(Program.of(history, seed))
            .run(Input.accepted(trace), trace.getLast().timeNs() + 20 * tickNs)
            .stream()
            .filter(Verdict::isViolation)
            .toList();
    for (Verdict violation : violations) {
      NavigableMap<Long, String> events = new TreeMap<>();
      trace.stream()
          .filter(event -> violation.binding().equals(event.fields()))
          .forEach(event -> events.put(event.timeNs(), event.type()));
      Stream<Long> latestFirst =
          durationsNs.headMap(violation.timeNs(), true).sequencedValues().reversed().stream();
      assertThat(violation.rule().oldText() ? latestFirst.skip(1) : latestFirst.limit(1))
          .as("the durations that may be meant by %s, with seed %d", violation.toJson(), seed)
          .anyMatch(durationNs -> form.isBroken(events, violation.timeNs(), durationNs));
    }
    return violations.size();
  }
}
